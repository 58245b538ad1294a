// Stops an ext4 file system at once, without writing its journal or its data. It refuses any that is not on a loop device.
#include <fcntl.h>
#include <stdint.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

enum { LOOP_MAJOR = 7, WITHOUT_FLUSHING = 2 };

int main(int count, char **arguments) {
  struct stat folder;
  uint32_t how = WITHOUT_FLUSHING;
  int fd = count == 2 ? open(arguments[1], O_RDONLY) : -1;
  return fstat(fd, &folder) != 0 || major(folder.st_dev) != LOOP_MAJOR || ioctl(fd, _IOR('X', 125, uint32_t), &how) != 0;
}
