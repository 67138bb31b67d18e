// A local cluster, driven through the halyard command, and a browser to look at it.

import { execFile, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

const run = promisify(execFile);
const HALYARD = fileURLToPath(new URL("../../../../../../halyard", import.meta.url));

export class Cluster {
  /** @type {import("node:child_process").ChildProcess | undefined} */
  #load;

  /** @param {string} folder */
  constructor(folder) {
    this.folder = folder;
    this.keyFile = join(folder, "operator.key");
  }

  static async inNewFolder() {
    return new Cluster(await mkdtemp(join(tmpdir(), "halyard-console-")));
  }

  /** Returns what the command printed. */
  async start() {
    for (let tries = 1; ; tries++) {
      try {
        return await this.halyard("up", "--shards", "2", "--base-port", String(100 * randomInt(200, 240)));
      } catch (error) {
        if (tries === 5 || !String(error).includes("another --base-port")) {
          throw error;
        }
      }
    }
  }

  /**
   * @param {string} command
   * @param {...string} options
   */
  async halyard(command, ...options) {
    return (await run(HALYARD, [...command.split(" "), "--dir", this.folder, ...options])).stdout;
  }

  startLoad() {
    const options = ["--profile", "normal", "--rate", "1000", "--seconds", "300"];
    this.#load = spawn(HALYARD, ["load", "--dir", this.folder, ...options], { stdio: "ignore" });
  }

  async key() {
    return (await readFile(this.keyFile, "utf8")).trim();
  }

  /** Each node's monitor, by the node's name. */
  async monitors() {
    /** @type {{nodes: {name: string, monitor: string | null}[]}} */
    const { nodes } = JSON.parse(await this.halyard("status", "--json"));
    return Object.fromEntries(nodes.flatMap(({ name, monitor }) => (monitor ? [[name, monitor]] : [])));
  }

  async remove() {
    this.#load?.kill("SIGKILL");
    try {
      await this.halyard("down");
    } finally {
      await rm(this.folder, { recursive: true });
    }
  }
}

/** Set CHROMIUM to use another browser than the chromium on the PATH. */
export async function launchBrowser() {
  const executablePath = process.env.CHROMIUM ?? (await run("sh", ["-c", "command -v chromium"])).stdout.trim();
  return chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
}
