// With MACHINES set, each node and each desk's laptops have a real ext4 file system of their own, on a loop device that is kept in memory.
// The mounts are in the run's own mount namespace, so they and their devices go when it ends.
const { execFileSync } = require('node:child_process');
const fs = require('node:fs');
const { run, scratch } = require('./processes');
const { within } = require('./util');

const MACHINES = Boolean(process.env.MACHINES);
const exec = (program, ...args) => execFileSync(program, args, { stdio: 'pipe' });

function shelf(name) {
  if (!fs.existsSync(scratch('volumes'))) {
    fs.mkdirSync(scratch('volumes'));
    exec('mount', '-t', 'tmpfs', '--make-shared', 'volumes', scratch('volumes'));
    exec('cc', '-o', scratch('volumes', 'cut-power'), `${__dirname}/cut-power.c`);
    process.once('exit', () => exec('umount', '--lazy', scratch('volumes')));
  }
  return scratch('volumes', name);
}

async function must(...argv) {
  let result;
  if (!(await within(5000, async () => (result = await run(argv)).status === 0, 100))) throw new Error(`harness: ${argv.join(' ')}: ${result.stderr}`);
}

class Volume {
  constructor(name) {
    [this.root, this.image, this.data] = [shelf(name), shelf(`${name}.img`), shelf(`${name}/data`)];
    fs.mkdirSync(this.root);
    exec('mkfs.ext4', '-q', '-m', '0', '-b', '4096', this.image, '1500M');
    exec('mount', '-o', 'loop', this.image, this.root);
  }

  /** Moves a folder here, and gives its new name. */
  adopt(folder) {
    exec('mv', folder, this.data);
    exec('sync', '-f', this.root);
    return this.data;
  }

  /** Drops all that was not fsynced, and mounts the file system again. `meanwhile` may work on the image. */
  async cutPower(meanwhile) {
    exec(shelf('cut-power'), this.root);
    await must('umount', this.root);
    await meanwhile?.();
    await must('mount', '-o', 'loop', this.image, this.root);
  }

  sync() { return must('sync', '-f', this.root); }
  takeSnapshot() { return must('cp', '--sparse=always', this.image, `${this.image}.snapshot`); }
  restoreSnapshot() { return this.cutPower(() => fs.renameSync(`${this.image}.snapshot`, this.image)); }

  /** Takes all the space but `left` bytes. */
  async fill(left = 0) {
    const { bavail, bsize } = fs.statfsSync(this.root);
    if (bavail * bsize > left) await run(['fallocate', '-l', String(bavail * bsize - left), `${this.root}/filler${Math.random()}`]);
  }

  empty() { for (const name of fs.readdirSync(this.root).filter(each => /^filler/.test(each))) fs.rmSync(`${this.root}/${name}`); }
}

module.exports = { MACHINES, Volume };
