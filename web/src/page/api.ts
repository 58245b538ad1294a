/**
 * The page's requests to the HTTP API, with failover. Any node can serve any of them and each is
 * idempotent, so if one server fails or is slow, the request is also sent to another.
 */
import { currentToken } from "./token";

/** How long to wait for one server before sending the same request to the next. */
const RACE_MILLIS = 1_500;
const MAX_TRIES = 5;

let nodeUrls: () => readonly string[] = () => [];
let lastToAnswer = location.origin;

/** Sets the source of the nodes' URLs. The first URL is the likeliest to work. */
export function findNodesWith(source: () => readonly string[]): void {
  nodeUrls = source;
}

/**
 * The first answer that is not a 5xx, or else the last failure. It is sent with the user's token,
 * unless `request` has an Authorization header. One that `waits` for news is not taken to be slow.
 *
 * @param onTry is called for each server that is asked. Any of them may act on the request,
 *   whatever the answer of another.
 */
export function askCluster(
  path: string,
  { waits, ...request }: RequestInit & { waits?: boolean } = {},
  onTry?: () => void,
): Promise<Response> {
  const headers = new Headers(request.headers);
  if (!headers.has("Authorization")) {
    if (currentToken() === undefined) return Promise.reject(new Error("Nobody is signed in."));
    headers.set("Authorization", `Bearer ${currentToken()}`);
  }
  const untried = serversInOrder();
  const underWay = new Set<AbortController>();
  let refusal: Response | undefined;
  let racing: ReturnType<typeof setTimeout> | undefined;

  return new Promise((resolve, reject) => {
    async function tryNext(): Promise<void> {
      clearTimeout(racing);
      const server = untried.shift();
      if (server === undefined) return;
      onTry?.();
      if (!waits) racing = setTimeout(tryNext, RACE_MILLIS);
      const attempt = new AbortController();
      const signal = AbortSignal.any([attempt.signal, ...(request.signal ? [request.signal] : [])]);
      underWay.add(attempt);
      const outcome = await fetch(server + path, { ...request, headers, signal }).catch(
        (failure: unknown) => ({ failure }),
      );
      if (!underWay.delete(attempt)) return;
      if (outcome instanceof Response && outcome.status < 500) {
        lastToAnswer = server;
        giveUpTheRest();
        return resolve(outcome);
      }
      if (outcome instanceof Response) refusal = outcome;
      if (request.signal?.aborted) giveUpTheRest();
      if (untried.length > 0) return tryNext();
      if (underWay.size > 0) return;
      if (refusal) resolve(refusal);
      else if ("failure" in outcome) reject(outcome.failure);
    }

    function giveUpTheRest(): void {
      untried.length = 0;
      for (const attempt of underWay) attempt.abort();
      underWay.clear();
    }

    void tryNext();
  });
}

/**
 * The servers to try. If the page came from a load balancer, that gets every second try: it may be
 * the only reachable address, and it picks another node each time.
 */
function serversInOrder(): string[] {
  const [likeliest, ...others] = nodeUrls();
  if (likeliest === undefined) return [location.origin, location.origin];
  const shuffled = others
    .map((url) => ({ url, chance: Math.random() }))
    .sort((a, b) => a.chance - b.chance)
    .map(({ url }) => url);
  const nodes = [likeliest, ...shuffled];
  const later = nodes.filter((url) => url !== lastToAnswer);
  const order = nodes.includes(location.origin)
    ? later
    : later.flatMap((url) => [location.origin, url]);
  return [lastToAnswer, ...order].slice(0, MAX_TRIES);
}
