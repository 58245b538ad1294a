/** The least range of `old`, in whole characters, and what to put there, that makes it `wanted`. */
export function differingPart(old: string, wanted: string) {
  const [was, is] = [[...old], [...wanted]];
  const most = Math.min(was.length, is.length);
  let [head, tail] = [0, 0];
  while (head < most && was[head] === is[head]) head++;
  while (head + tail < most && was.at(-1 - tail) === is.at(-1 - tail)) tail++;
  return {
    from: was.slice(0, head).join("").length,
    to: was.slice(0, was.length - tail).join("").length,
    insert: is.slice(head, is.length - tail).join(""),
  };
}
