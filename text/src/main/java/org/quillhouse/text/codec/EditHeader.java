package org.quillhouse.text.codec;

/// The first byte of an encoded edit: its kind in the low three bits, and flags for what is left
/// out because the reader can guess it.
public final class EditHeader {
  static final int KIND = 0x07;
  static final int CONTINUE = 0;
  public static final int AT_ROOT = 1;
  static final int RIGHT_OF = 2;
  public static final int LEFT_OF = 3;
  public static final int DELETE_FORWARD = 4;
  public static final int DELETE_BACKWARD = 5;
  public static final int FIELD = 6;
  public static final int SIGN_OFF = 7;

  static final int STAMPED = 0x08;
  static final int SAME_AUTHOR = 0x10;
  static final int NEXT_NUMBER = 0x20;
  static final int OWN_TARGET = 0x40;

  /// For an insert at a root, which has no target: the root is not the body's.
  static final int OTHER_ROOT = 0x40;

  static final int SIZE_ONE = 0x80;

  // The same two bits, in the header of a field change.
  static final int ANNOTATION = 0x40;
  static final int PRIVILEGED = 0x80;

  // The first byte of a stamp: twice the number of steps that it names, and these flags.
  static final int SAW_COUNT = 0x3e;
  static final int FOLLOWS_LAST_STAMP = 0x01;
  static final int COUNTED_TRANSACTION = 0x40;
  static final int EDIT_IS_TRANSACTION = 0x80;

  private EditHeader() {}
}
