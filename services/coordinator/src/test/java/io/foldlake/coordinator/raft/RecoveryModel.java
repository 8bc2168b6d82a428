package io.foldlake.coordinator.raft;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A seeded model of Raft with the recovery rule, under crashes, partitions, and old or empty disks.
 *
 * <p>A request and its reply are one step. A vote or acknowledgement that is counted long after its
 * sender has forgotten it stands for a delayed reply. Membership is fixed and logs are not
 * compacted. A disk is damaged only while every other member has caught up since its own damage,
 * except that any number of disks can be empty together.
 */
final class RecoveryModel {
  /** The parts of the rule. Without any, the model is plain Raft. */
  enum Clause {
    NO_VOTE_BEFORE_REPORTS,
    NO_CANDIDACY_BEFORE_REPORTS,
    NO_ACKNOWLEDGEMENT_BEFORE_REPORTS,
    REPORTS_FROM_MAJORITY_OF_OTHERS,
    DISCOUNT_INCOMPLETE_REPORTS,
    REFUSE_LEADERS_OF_EARLIER_TERMS,
    ABSTAIN_IN_REPORTED_TERM,
    LOG_FLOOR_FOR_VOTES,
    LOG_FLOOR_FOR_CANDIDACY,
    FENCE_SILENT_MEMBERS,
    INHERIT_FENCES
  }

  enum Damage {
    OLD_DISK,
    EMPTY_DISK
  }

  private static final int STEP_COUNT = 120;
  private static final int UNRESOLVED = Integer.MAX_VALUE;

  /**
   * A log is its last entry. Entries are compared by identity; the empty log is {@link #EMPTY_LOG}.
   */
  private static final class Entry {
    final Entry previous;
    final int term;
    final int index;

    Entry(Entry previous, int term) {
      this.previous = previous;
      this.term = term;
      this.index = previous == null ? 0 : previous.index + 1;
    }

    long getPosition() {
      return ((long) term << 32) | index;
    }

    boolean containsEntry(Entry entry) {
      return index > entry.index ? previous.containsEntry(entry) : equals(entry);
    }
  }

  private static final Entry EMPTY_LOG = new Entry(null, 0);

  private static final class Disk {
    int term;
    int votedFor = -1;
    Entry log = EMPTY_LOG;
    int recoveredTerm;
    boolean isComplete;
    int[] fences = new int[5];

    Disk copyDisk() {
      Disk copy = new Disk();
      copy.term = term;
      copy.votedFor = votedFor;
      copy.log = log;
      copy.recoveredTerm = recoveredTerm;
      copy.isComplete = isComplete;
      copy.fences = fences.clone();
      return copy;
    }

    int getReportedTerm() {
      return Math.max(term, recoveredTerm);
    }
  }

  private enum Role {
    FOLLOWER,
    CANDIDATE,
    LEADER
  }

  private static final class Member {
    final int id;
    final List<Disk> backups = new ArrayList<>();
    Disk disk = new Disk();
    Damage damage;
    Role role = Role.FOLLOWER;
    boolean hasReports = true;
    long logFloor;
    int voterMask;
    int[] matchIndexes;
    int silentMask;
    Disk[] reports;

    Member(int id) {
      this.id = id;
      disk.isComplete = true;
    }
  }

  private final Set<Clause> clauses;
  private final List<Damage> damages;
  private final SplittableRandom random;
  private final Member[] members;
  private final int quorum;

  private Entry committed = EMPTY_LOG;
  private String violation;
  private int healedCount;

  RecoveryModel(int memberCount, Set<Clause> clauses, List<Damage> damages, long seed) {
    this.clauses = clauses;
    this.damages = damages;
    random = new SplittableRandom(seed);
    members = IntStream.range(0, memberCount).mapToObj(Member::new).toArray(Member[]::new);
    quorum = memberCount / 2 + 1;
  }

  /** Returns the first violation. Each seed weighs the kinds of step differently. */
  Optional<String> findViolation() {
    int[] weights = {
      random.nextInt(1, 5),
      random.nextInt(1, 5),
      random.nextInt(2, 9),
      random.nextInt(1, 4),
      random.nextInt(2, 9)
    };
    int totalWeight = Arrays.stream(weights).sum();
    for (int step = 0; step < STEP_COUNT && violation == null; step++) {
      int kind = 0;
      for (int draw = random.nextInt(totalWeight); draw >= weights[kind]; kind++) {
        draw -= weights[kind];
      }
      switch (kind) {
        case 0 -> startElection(chooseMember(_ -> true));
        case 1 -> requestVotes(chooseMember(member -> member.role == Role.CANDIDATE));
        case 2 -> replicateLog(chooseMember(member -> member.role == Role.LEADER));
        case 3 -> restartMember(chooseMember(_ -> true));
        default -> collectReports(chooseMember(member -> !member.hasReports));
      }
      resolveFences(chooseMember(_ -> true));
      markCaughtUpMembers();
    }
    return Optional.ofNullable(violation);
  }

  /** Returns whether entries were committed and a damaged member caught up. */
  boolean hasMadeProgress() {
    return committed.index > 0 && healedCount > 0;
  }

  private Member chooseMember(Predicate<Member> isPreferred) {
    Member member = members[random.nextInt(members.length)];
    for (int attempt = 0; attempt < 3 * members.length && !isPreferred.test(member); attempt++) {
      member = members[random.nextInt(members.length)];
    }
    return member;
  }

  /** Delivers to each other member with a probability that changes from step to step. */
  private void sendToSome(Member sender, Consumer<Member> deliverMessage) {
    double probability = random.nextDouble(0.2, 1);
    int offset = random.nextInt(members.length);
    for (int index = 0; index < members.length; index++) {
      Member receiver = members[(index + offset) % members.length];
      if (receiver.id != sender.id && random.nextDouble() < probability) {
        deliverMessage.accept(receiver);
      }
    }
  }

  private void startElection(Member member) {
    if (member.role == Role.LEADER
        || (hasClause(Clause.NO_CANDIDACY_BEFORE_REPORTS) && !member.hasReports)
        || (hasClause(Clause.LOG_FLOOR_FOR_CANDIDACY)
            && member.disk.log.getPosition() < member.logFloor)) {
      return;
    }
    adoptTerm(member, member.disk.term + 1);
    if (hasClause(Clause.ABSTAIN_IN_REPORTED_TERM)
        && member.disk.term <= member.disk.recoveredTerm) {
      return;
    }
    member.role = Role.CANDIDATE;
    member.disk.votedFor = member.id;
    member.voterMask = 1 << member.id;
    requestVotes(member);
  }

  private void requestVotes(Member candidate) {
    sendToSome(
        candidate,
        voter -> {
          int term = candidate.disk.term;
          long position = candidate.disk.log.getPosition();
          if (candidate.role != Role.CANDIDATE
              || term <= voter.disk.fences[candidate.id]
              || (hasClause(Clause.NO_VOTE_BEFORE_REPORTS) && !voter.hasReports)
              || (hasClause(Clause.ABSTAIN_IN_REPORTED_TERM) && term <= voter.disk.recoveredTerm)
              || (hasClause(Clause.LOG_FLOOR_FOR_VOTES) && position < voter.logFloor)) {
            return;
          }
          adoptTerm(voter, term);
          adoptTerm(candidate, voter.disk.term);
          if (voter.disk.term == term
              && (voter.disk.votedFor < 0 || voter.disk.votedFor == candidate.id)
              && position >= voter.disk.log.getPosition()) {
            voter.disk.votedFor = candidate.id;
            candidate.voterMask |= 1 << voter.id;
            if (Integer.bitCount(candidate.voterMask) >= quorum) {
              becomeLeader(candidate);
            }
          }
        });
  }

  private void becomeLeader(Member member) {
    member.role = Role.LEADER;
    member.matchIndexes = new int[members.length];
    member.disk.log = new Entry(member.disk.log, member.disk.term);
    for (Member other : members) {
      if (other.id != member.id
          && other.role == Role.LEADER
          && other.disk.term == member.disk.term) {
        violation = "two leaders in one term";
      }
    }
  }

  private void replicateLog(Member leader) {
    if (leader.role == Role.LEADER && random.nextInt(3) == 0) {
      leader.disk.log = new Entry(leader.disk.log, leader.disk.term);
    }
    sendToSome(
        leader,
        follower -> {
          int term = leader.disk.term;
          int fencedTerm = follower.disk.fences[leader.id];
          if (leader.role != Role.LEADER
              || fencedTerm == UNRESOLVED
              || (hasClause(Clause.NO_ACKNOWLEDGEMENT_BEFORE_REPORTS) && !follower.hasReports)) {
            return;
          }
          boolean isRefused =
              term <= fencedTerm
                  || (hasClause(Clause.REFUSE_LEADERS_OF_EARLIER_TERMS)
                      && term < follower.disk.recoveredTerm);
          adoptTerm(follower, isRefused ? term + 1 : term);
          adoptTerm(leader, follower.disk.term);
          if (leader.role == Role.LEADER) {
            acknowledgeEntries(leader, follower);
          }
        });
  }

  private void acknowledgeEntries(Member leader, Member follower) {
    // The follower can receive only a prefix, as when it is still catching up.
    Entry last = leader.disk.log;
    while (last.index > 1 && random.nextInt(6) == 0) {
      last = last.previous;
    }
    follower.role = Role.FOLLOWER;
    if (!follower.disk.log.containsEntry(last)) {
      follower.disk.log = last;
    }
    leader.matchIndexes[leader.id] = leader.disk.log.index;
    leader.matchIndexes[follower.id] = Math.max(leader.matchIndexes[follower.id], last.index);
    int acknowledgementCount = 0;
    for (int matchIndex : leader.matchIndexes) {
      acknowledgementCount += matchIndex >= last.index ? 1 : 0;
    }
    if (last.term == leader.disk.term && acknowledgementCount >= quorum) {
      if (last.containsEntry(committed)) {
        committed = last;
      } else if (!committed.containsEntry(last)) {
        violation = "committed entry lost";
      }
    }
  }

  private void restartMember(Member member) {
    member.backups.add(member.disk.copyDisk());
    Damage damage =
        damages.isEmpty() || random.nextInt(3) == 0
            ? null
            : damages.get(random.nextInt(damages.size()));
    boolean canDamage =
        Arrays.stream(members)
            .allMatch(other ->
                other.id == member.id
                    || other.damage == null
                    || (other.damage == Damage.EMPTY_DISK && damage == Damage.EMPTY_DISK));
    if (damage != null && canDamage) {
      member.disk =
          damage == Damage.EMPTY_DISK
              ? new Disk()
              : member.backups.get(random.nextInt(member.backups.size())).copyDisk();
      member.damage = damage;
    }
    member.role = Role.FOLLOWER;
    member.hasReports = false;
    member.logFloor = 0;
    member.reports = null;
    collectReports(member);
  }

  /**
   * Continues one round. Its members are chosen first, since every reporter must fence the others.
   */
  private void collectReports(Member member) {
    if (member.hasReports && member.disk.log.getPosition() >= member.logFloor) {
      return;
    }
    int maxUnreliableCount = quorum - (hasClause(Clause.REPORTS_FROM_MAJORITY_OF_OTHERS) ? 2 : 1);
    if (member.reports == null) {
      member.reports = new Disk[members.length];
      member.silentMask = 0;
      for (int count = 0; count < maxUnreliableCount; count++) {
        member.silentMask |= (1 << random.nextInt(members.length)) & ~(1 << member.id);
      }
    }
    for (int attempt = 0; attempt < 2; attempt++) {
      sendToSome(
          member,
          reporter -> {
            if (member.reports[reporter.id] == null
                && (member.silentMask & (1 << reporter.id)) == 0) {
              addFences(reporter, member.silentMask);
              member.reports[reporter.id] = reporter.disk.copyDisk();
            }
          });
    }
    List<Disk> reports = Arrays.stream(member.reports).filter(Objects::nonNull).toList();
    int silentCount = Integer.bitCount(member.silentMask);
    if (reports.size() + silentCount == members.length - 1) {
      member.reports = null;
      boolean discountsReports =
          hasClause(Clause.DISCOUNT_INCOMPLETE_REPORTS) && !member.disk.isComplete;
      if (silentCount
              + reports.stream().filter(report -> discountsReports && !report.isComplete).count()
          <= maxUnreliableCount) {
        acceptReports(member, reports);
      }
    }
  }

  private void acceptReports(Member member, List<Disk> reports) {
    member.hasReports = true;
    member.logFloor = member.disk.log.getPosition();
    member.disk.recoveredTerm = member.disk.getReportedTerm();
    for (Disk report : reports) {
      member.logFloor = Math.max(member.logFloor, report.log.getPosition());
      member.disk.recoveredTerm = Math.max(member.disk.recoveredTerm, report.getReportedTerm());
      for (int id = 0; id < members.length && hasClause(Clause.INHERIT_FENCES); id++) {
        member.disk.fences[id] =
            id == member.id ? 0 : Math.max(member.disk.fences[id], report.fences[id]);
      }
    }
  }

  private void addFences(Member member, int fencedMask) {
    for (int id = 0; id < members.length && hasClause(Clause.FENCE_SILENT_MEMBERS); id++) {
      if ((fencedMask & (1 << id)) != 0) {
        member.disk.fences[id] = UNRESOLVED;
      }
    }
  }

  private void resolveFences(Member member) {
    for (Member fenced : members) {
      if (member.hasReports && member.disk.fences[fenced.id] == UNRESOLVED) {
        member.disk.fences[fenced.id] = fenced.disk.getReportedTerm();
      }
    }
  }

  private void markCaughtUpMembers() {
    for (Member member : members) {
      if (member.hasReports && member.disk.log.getPosition() >= member.logFloor) {
        healedCount += member.damage == null ? 0 : 1;
        member.damage = null;
        member.disk.isComplete = true;
      }
    }
  }

  private static void adoptTerm(Member member, int term) {
    if (term > member.disk.term) {
      member.disk.term = term;
      member.disk.votedFor = -1;
      member.role = Role.FOLLOWER;
    }
  }

  private boolean hasClause(Clause clause) {
    return clauses.contains(clause);
  }
}
