// Sets one node's time of day, and what its fsyncs do, through shim.c.
const { execFileSync } = require('node:child_process');
const fs = require('node:fs');
const { scratch } = require('./processes');
const { record } = require('./record');
const { now } = require('./util');

const SYNC = ['works', 'hangs', 'fails'];

class Shim {
  #node;
  #setting;
  #monotonicMs = 0;

  constructor(node) {
    this.#node = node;
    this.env = { LD_PRELOAD: scratch('shim.so'), DIALS: scratch(`${node}.dials`) };
    if (!fs.existsSync(this.env.LD_PRELOAD)) execFileSync('cc', ['-O2', '-shared', '-fPIC', '-o', this.env.LD_PRELOAD, `${__dirname}/shim.c`, '-ldl']);
    fs.writeFileSync(this.env.DIALS, Buffer.alloc(24));
  }

  #turn(dial, value) {
    const fd = fs.openSync(this.env.DIALS, 'r+');
    fs.writeSync(fd, BigInt64Array.of(BigInt(value)), 0, 8, 8 * dial);
    fs.closeSync(fd);
  }

  /** How far ahead of the true time the node's clock is from now on, also over a restart. */
  setClock(aheadMs) {
    const from = now();
    this.#turn(0, aheadMs);
    if (this.#setting) this.#setting.to = now();
    this.#setting = aheadMs === 0 ? undefined : { node: this.#node, aheadMs, from };
    if (this.#setting) record.clocks.push(this.#setting);
  }

  /** The monotonic clock starts again, as it is 20 s after a boot. */
  boot() { this.#turn(2, (this.#monotonicMs = 20_000 - Number(process.hrtime.bigint() / 1_000_000n))); }

  /** The monotonic clock has missed that much, as in a suspension. */
  miss(ms) { this.#turn(2, (this.#monotonicMs -= Math.round(ms))); }

  setSync(what) { this.#turn(1, SYNC.indexOf(what)); }
}

module.exports = { Shim };
