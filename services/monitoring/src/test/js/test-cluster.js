// A cluster of real node processes, controlled through bin/foldlake.
import { execFile, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const LAUNCHER = fileURLToPath(new URL("../../../../../bin/foldlake", import.meta.url));
const DIAGNOSIS_SCRIPT = fileURLToPath(new URL("diagnose-report.sh", import.meta.url));

const FIRST_PORT = Number(process.env.FOLDLAKE_TEST_BASE_PORT ?? 19_100);
const PORTS_PER_NODE = 10;
const HTTP_PORT_OFFSET = 3;

async function isPortFree(port) {
  const server = createServer().listen(port, "127.0.0.1");
  try {
    await once(server, "listening");
  } catch {
    return false;
  }
  await once(server.close(), "close");
  return true;
}

/** Returns the start of a free range that neither other suites nor outgoing connections use. */
async function findBasePort(nodeCount) {
  const basePort = FIRST_PORT + randomInt(800);
  const results = await Promise.all(
    Array.from({ length: nodeCount * PORTS_PER_NODE }, (_, offset) =>
      isPortFree(basePort + offset),
    ),
  );
  return results.every(Boolean) ? basePort : findBasePort(nodeCount);
}

export async function createTestCluster({ nodeCount = 3, replicaCount = 3, isSecure = true } = {}) {
  const directory = await mkdtemp(join(tmpdir(), "foldlake-console-"));
  const dataDirectory = join(directory, "cluster");
  const basePort = await findBasePort(nodeCount);
  const env = { ...process.env };
  const runCommand = (...commandArguments) =>
    promisify(execFile)(LAUNCHER, commandArguments, { env });
  /** Returns a function that kills the command and waits for its end. */
  const startCommand = (...commandArguments) => {
    const child = spawn(LAUNCHER, commandArguments, {
      env,
      stdio: "ignore",
    });
    const exit = once(child, "exit");
    return () => {
      child.kill("SIGKILL");
      return exit;
    };
  };
  return {
    directory,
    startCommand,
    runCommand,
    getUrl: (nodeIndex) =>
      `${isSecure ? "https" : "http"}://127.0.0.1:${basePort + PORTS_PER_NODE * nodeIndex + HTTP_PORT_OFFSET}`,

    async startNodes() {
      await runCommand(
        "cluster",
        "start",
        ...(isSecure ? ["--secure"] : []),
        "--memory=1g",
        `--nodes=${nodeCount}`,
        `--replicas=${replicaCount}`,
        `--data-dir=${dataDirectory}`,
        `--base-port=${basePort}`,
      );
      if (isSecure) {
        env.FOLDLAKE_ENDPOINT = `grpc+tls://127.0.0.1:${basePort}`;
        env.FOLDLAKE_CA_FILE = join(dataDirectory, "credentials", "ca.crt");
        env.FOLDLAKE_TOKEN_FILE = join(dataDirectory, "credentials", "admin.token");
      } else {
        env.FOLDLAKE_ENDPOINT = `grpc://127.0.0.1:${basePort}`;
      }
    },

    /** Returns a token with `right` on the tables of `pattern`. */
    async createToken(name, pattern, right = "monitor") {
      const file = join(directory, `${name}.token`);
      await runCommand("token", "create", name, `--${right}=${pattern}`, `--output=${file}`);
      return (await readFile(file, "utf8")).trim();
    },

    /** Returns the problems that a gateway finds in `report`, a reply's `cluster`. */
    async diagnoseReport(report) {
      const file = join(directory, "report.json");
      await writeFile(file, JSON.stringify(report));
      const { stdout } = await promisify(execFile)(DIAGNOSIS_SCRIPT, [file, directory]);
      return JSON.parse(stdout);
    },

    async killNode(nodeIndex, signal = "SIGKILL") {
      const { nodes } = JSON.parse(await readFile(join(dataDirectory, "cluster.json"), "utf8"));
      process.kill(nodes[nodeIndex].pid, signal);
    },

    /** Stops all nodes of a cluster without credentials, and starts only the first. Returns a function that stops it. */
    async restartFirstNode() {
      await runCommand("cluster", "stop", `--data-dir=${dataDirectory}`);
      const coordinators = [0, 1, 2].map(
        (index) => `127.0.0.1:${basePort + PORTS_PER_NODE * index}`,
      );
      return startCommand(
        "node",
        "--id=n0",
        "--memory=1g",
        `--port=${basePort}`,
        `--coordinators=${coordinators}`,
        `--data-dir=${join(dataDirectory, "n0")}`,
      );
    },

    async deleteCluster() {
      await runCommand("cluster", "stop", `--data-dir=${dataDirectory}`);
      await rm(directory, { recursive: true });
    },
  };
}
