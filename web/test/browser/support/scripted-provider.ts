import { generateKeyPairSync, sign } from "node:crypto";
import { once } from "node:events";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";

/** The ways in which providers that all follow the standard differ, and two faults. */
export interface Quirks {
  keepsClaimsForUserInfo?: boolean;
  takesOnlyPostedSecret?: boolean;
  cannotEndSessions?: boolean;
  describesAnotherUser?: boolean;
  isDown?: boolean;
}

/** An OpenID Connect provider that keeps a session in a cookie, and has the quirks that a test sets. */
export class ScriptedProvider {
  quirks: Quirks = {};
  issuer = "";
  readonly #keys = generateKeyPairSync("rsa", { modulusLength: 2048 });
  readonly #server = createServer((request, response) => void this.#serve(request, response));

  async start(): Promise<void> {
    await once(this.#server.listen(0, "127.0.0.1"), "listening");
    this.issuer = `http://127.0.0.1:${(this.#server.address() as AddressInfo).port}`;
  }

  stop(): void {
    this.#server.close().closeAllConnections();
  }

  async #serve(request: IncomingMessage, response: ServerResponse): Promise<unknown> {
    const { issuer, quirks } = this;
    const { pathname, searchParams: query } = new URL(request.url ?? "", issuer);
    const form = new URLSearchParams((await request.toArray()).join(""));
    const json = (body: object, status = 200) =>
      response.writeHead(status, { "Content-Type": "application/json" }).end(JSON.stringify(body));
    const redirect = (Location: string, session: string) =>
      response.writeHead(303, { Location, "Set-Cookie": `session=${session}` }).end();
    const profileOf = (user: string) => ({ preferred_username: user, groups: ["newsroom"] });
    switch (pathname) {
      case "/login": {
        const session = /session=(\w+)/.exec(request.headers.cookie ?? "")?.[1];
        const user = form.get("user") ?? (query.get("prompt") === "login" ? undefined : session);
        if (!user)
          return response
            .setHeader("Content-Type", "text/html")
            .end('<form method="post"><input name="user"></form>');
        const back = new URLSearchParams({
          state: query.get("state") ?? "",
          code: `${user} ${query.get("nonce")}`,
        });
        return redirect(`${query.get("redirect_uri")}?${back}`, user);
      }
      case "/logout":
        return query.has("id_token_hint")
          ? redirect(query.get("post_logout_redirect_uri") ?? "", "")
          : json({}, 400);
      case "/token": {
        if (quirks.isDown) return response.writeHead(503).end();
        if (form.has("client_secret") !== Boolean(quirks.takesOnlyPostedSecret))
          return json({ error: "invalid_client" }, 401);
        const [sub = "", nonce] = (form.get("code") ?? "").split(" ");
        const claims = { sub, nonce, ...(!quirks.keepsClaimsForUserInfo && profileOf(sub)) };
        return json({ access_token: sub, token_type: "Bearer", id_token: this.#idToken(claims) });
      }
      case "/user": {
        const sub = quirks.describesAnotherUser
          ? "eve"
          : (request.headers.authorization?.split(" ")[1] ?? "");
        return json({ sub, ...profileOf(sub) });
      }
      case "/keys":
        return json({ keys: [this.#keys.publicKey.export({ format: "jwk" })] });
      default:
        return json({
          issuer,
          authorization_endpoint: `${issuer}/login`,
          end_session_endpoint: quirks.cannotEndSessions ? undefined : `${issuer}/logout`,
          token_endpoint: `${issuer}/token`,
          userinfo_endpoint: `${issuer}/user`,
          jwks_uri: `${issuer}/keys`,
          response_types_supported: ["code"],
          subject_types_supported: ["public"],
          id_token_signing_alg_values_supported: ["RS256"],
          token_endpoint_auth_methods_supported: [
            quirks.takesOnlyPostedSecret ? "client_secret_post" : "client_secret_basic",
          ],
        });
    }
  }

  #idToken(claims: object): string {
    const iat = Math.floor(Date.now() / 1000);
    const signed = [
      { alg: "RS256" },
      { ...claims, iss: this.issuer, aud: "quillhouse", iat, exp: iat + 300 },
    ]
      .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
      .join(".");
    return `${signed}.${sign("sha256", Buffer.from(signed), this.#keys.privateKey).toString("base64url")}`;
  }
}
