# Cheap messages

In a profile of `rehearsal`, with 414 calls a snapshot, the transport's threads took 19% of the servers' CPU and the timer thread 1.3%.
No part dominated: the codec took 4.9% on all threads, `epoll_wait` 3.1%, `sendto` 2.9%, the rest of the write path 2.0%, and waking event loops 0.8%.
