// node report.js hot|capacity MACHINES [FROM] [--tls]   Measures Hocuspocus once, and prints a report for trials/results/hocuspocus.
// capacity starts at FROM connections (1250) and steps by 250, up or down, to the most that are held at a p99 of 100 ms.
import { execFileSync } from 'node:child_process'
import { ROOT } from './lib.js'
const tls = process.argv.includes('--tls')
const [benchmark, machines, from = '1250'] = process.argv.slice(2).filter(arg => arg !== '--tls')
const STEP = 250; const SEEN_P99_MS = 100
const run = (...args) => JSON.parse(execFileSync(process.execPath, ['run.js', ...args, ...(tls ? ['--tls'] : [])], { cwd: ROOT, stdio: ['ignore', 'pipe', 'inherit'] }))
const figure = (name, unit, value, moreIsBetter = false) =>
  ({ name, unit, moreIsBetter, median: value, worst: value, target: null, verdict: '', runs: [value], targets: [] })

function hot () {
  const out = run('hot', '150')
  const { p50, p99 } = out.wire.steady
  const figures = [figure('seen p50', 'ms', p50), figure('seen p99', 'ms', p99), figure('CPU, all nodes', 'cores', out.serverCpuPct / 100)]
  return { figures, details: [{ runs: [out] }] }
}

function capacity () {
  const isHeld = out => out.wire.steady.p99 <= SEEN_P99_MS
  const runs = [run('desk', from)]
  const rising = isHeld(runs[0])
  for (let n = +from; isHeld(runs.at(-1)) === rising && (n += rising ? STEP : -STEP) > 0;) runs.push(run('desk', String(n)))
  const best = runs.findLast(isHeld)
  if (!best) throw new Error('no load was held')
  const figures = [
    figure('held', 'laptops', best.n, true),
    figure('seen p99 there', 'ms', best.wire.steady.p99),
    figure('laptops for each busy server core', '', best.n / (best.serverCpuPct / 100), true)
  ]
  return { figures, details: [{ runs }] }
}

console.log(JSON.stringify({ benchmark, setup: { commit: 'version 4.8', machines, tls }, ...{ hot, capacity }[benchmark]() }))
