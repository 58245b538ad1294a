import { Author, type Id } from "../text";

/** An id as annotations and sign-offs write it: `nonce:step:user`. */
export function spellId({ author, number }: Id): string {
  return `${author.nonce}:${number}:${author.user}`;
}

/** Throws a `RangeError` for anything that `spellId` could not have given. */
export function parseId(spelled: unknown): Id {
  const parts = typeof spelled === "string" && /^(\w{16}):(0|[1-9]\d{0,8}):(.+)$/s.exec(spelled);
  if (!parts) throw new RangeError("that is not an id");
  return { author: Author.of(parts[3] as string, parts[1] as string), number: Number(parts[2]) };
}
