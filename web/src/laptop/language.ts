/** The twin of Java's `DeskFields.mayBeLanguage`. The empty value clears the field. */
export function mayBeLanguage(value: string): boolean {
  return /^([A-Za-z]{2,3}(-[A-Za-z0-9]{1,8}){0,6})?$/.test(value);
}

export const LANGUAGE_RULE = "a language is a tag such as en or pt-BR";
