#include "cli/draft.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include "base/error.h"

namespace ff {
namespace {

constexpr const char* kAcl = "system.posix_acl_access";

// Whether the draft has it as the target does.
bool copy_acl(const std::filesystem::path& target, int draft) {
  std::string acl(XATTR_SIZE_MAX, '\0');
  const ssize_t size = getxattr(target.c_str(), kAcl, acl.data(), acl.size());
  if (size >= 0) return fsetxattr(draft, kAcl, acl.data(), size, 0) == 0;
  const auto has_none = [] { return errno == ENODATA || errno == ENOTSUP; };
  // The draft may have got one from its folder.
  return has_none() && (fremovexattr(draft, kAcl) == 0 || has_none());
}

}  // namespace

FileDescriptor make_draft(const std::filesystem::path& draft, const std::filesystem::path& target,
                          const std::string& name) {
  struct stat old {};
  const bool exists = stat(target.c_str(), &old) == 0;
  FileDescriptor file(
      check_system(open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL, exists ? 0600 : 0666), name));
  if (!exists) return file;
  // Only root can keep another's file theirs. Others can at most keep its group.
  const bool has_group =
      fchown(file.get(), old.st_uid, old.st_gid) == 0 || fchown(file.get(), -1, old.st_gid) == 0;
  mode_t mode = old.st_mode & ACCESSPERMS;
  // The group's bits were meant for another group, or as the ACL's mask.
  if (!has_group || !copy_acl(target, file.get())) mode &= ~S_IRWXG | (mode & S_IRWXO) << 3;
  fchmod(file.get(), mode);
  return file;
}

}  // namespace ff
