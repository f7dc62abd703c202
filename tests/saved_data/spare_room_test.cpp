// Sealed files leave a part of the disk to etcd and the logs.
#include <gtest/gtest.h>

#include "server_daemon/file_storage.h"

namespace ff {
namespace {

TEST(SpareRoom, IsKeptInBytesAndInInodes) {
  struct statvfs disk {};
  disk.f_frsize = kBlockBytes;
  disk.f_blocks = disk.f_files = 2000;
  disk.f_bavail = disk.f_favail = 101;
  EXPECT_TRUE(has_room_for_file(disk, kBlockBytes));
  EXPECT_FALSE(has_room_for_file(disk, kBlockBytes + 1));
  disk.f_favail = 100;
  EXPECT_FALSE(has_room_for_file(disk, 1));
  disk.f_files = disk.f_favail = 0;
  EXPECT_TRUE(has_room_for_file(disk, 1));
}

}  // namespace
}  // namespace ff
