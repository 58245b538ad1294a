/** Matches a character of any of these Unicode scripts, whose names are separated by spaces. */
export function scripts(names: string): RegExp {
  return new RegExp(`[${names.replace(/(\w+) ?/g, "\\p{Script_Extensions=$1}")}]`, "u");
}

export const RIGHT_TO_LEFT = scripts("Arabic Hebrew Syriac Thaana Nko Adlam");
