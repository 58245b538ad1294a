/** What animations leave an element with, once its reader has waited. The node's `Animations` has the same rules. */

type Values = ReadonlyMap<string, string>;

/** By how far through each frame is, in per cent. */
export type Keyframes = Map<number, Values>;

/** Nobody waits longer, so a slower animation stays at its start. */
const LONGEST_SECONDS = 60;
const TIME = /^-?[\d.]+m?s$/;
const KEYWORDS = Object.entries({
  "fill-mode": /^(forwards|backwards|both|none)$/,
  "play-state": /^(paused|running)$/,
  direction: /^(normal|reverse|alternate|alternate-reverse)$/,
  "iteration-count": /^(infinite|[\d.]+)$/,
});
const EASING = /^(ease(-in)?(-out)?|linear|step-(start|end)|auto)$/;

/** One that a variable names. It is taken to show its words. */
export const UNKNOWN_ANIMATION = "?";

/** Takes the shorthand `animation` apart. */
export function animationParts(value: string): [string, string][] {
  if (value.includes("var(")) return [["animation-name", UNKNOWN_ANIMATION]];
  const all = value
    .replace(/[\w-]+\([^()]*\)/g, "")
    .split(",")
    .map((animation) => {
      const words: string[] = animation.match(/\S+/g) ?? [];
      const [duration, delay] = words.filter((it) => TIME.test(it));
      const known = [TIME, EASING, ...KEYWORDS.map(([, pattern]) => pattern)];
      return new Map([
        ["name", words.find((word) => !known.some((it) => it.test(word)))],
        ["duration", duration],
        ["delay", delay],
        ...KEYWORDS.map(([part, its]) => [part, words.find((it) => its.test(it))] as const),
      ]);
    });
  return [...(all[0]?.keys() ?? [])].map((part) => [
    `animation-${part}`,
    all.map((it) => it.get(part) ?? "none").join(","),
  ]);
}

/** The frame at which each of an element's animations stays. */
export function framesAtRest(values: Values, known: ReadonlyMap<string, Keyframes>): Values[] {
  return (values.get("animation-name") ?? "").split(",").flatMap((name, index) => {
    const frames = known.get(name.trim());
    const part = (part: string) => {
      const all = (values.get(`animation-${part}`) ?? "").split(",");
      return all[index % all.length]?.trim() ?? "";
    };
    if (!frames) return [];
    const [fill, direction, delay] = [part("fill-mode"), part("direction"), seconds(part("delay"))];
    const start = direction.endsWith("reverse") ? 100 : 0;
    const isEndless = part("iteration-count") === "infinite" || !/^(auto|)$/.test(part("timeline"));
    const isSlow = delay + seconds(part("duration")) > LONGEST_SECONDS;
    if (part("play-state") === "paused" || (isSlow && !isEndless))
      return ((delay <= 0 || /backwards|both/.test(fill)) && frames.get(start)) || [];
    if (isEndless) {
      // It shows its words if any of its frames does.
      const all = [frames.get(0) ?? new Map(), frames.get(100) ?? new Map(), ...frames.values()];
      const shows = (frame: Values) => {
        const both = new Map([...values, ...frame]);
        return both.get("opacity") !== "0" && both.get("visibility") !== "hidden";
      };
      const visible = all.filter(shows);
      return visible.find((it) => !it.has("transform")) ?? withoutTransform(visible[0] ?? all[0]);
    }
    const turnsBack =
      direction.startsWith("alternate") && Number(part("iteration-count")) % 2 === 0;
    return (/forwards|both/.test(fill) && frames.get(turnsBack ? start : 100 - start)) || [];
  });
}

/** What moves for ever comes into sight. */
function withoutTransform(frame: Values | undefined): Values {
  return new Map([...(frame ?? []), ["transform", "none"]]);
}

function seconds(time: string): number {
  return (Number.parseFloat(time) || 0) / (time.endsWith("ms") ? 1000 : 1);
}
