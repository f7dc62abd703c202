#include "files/draft.h"

#include <endian.h>
#include <fcntl.h>
#include <linux/limits.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <array>
#include <optional>

#include "base/error.h"

namespace ff {
namespace {

constexpr const char* kAcl = "system.posix_acl_access";

// Gives the draft the target's ACL, or none, and leaves its group at most `group_rights`. Returns
// which of the mode's group bits may stay, or nothing if it fails.
std::optional<mode_t> copy_acl(const std::filesystem::path& target, int draft,
                               mode_t group_rights) {
  struct {
    posix_acl_xattr_header header;
    std::array<posix_acl_xattr_entry, XATTR_SIZE_MAX / sizeof(posix_acl_xattr_entry)> entries;
  } acl{};
  const ssize_t size = getxattr(target.c_str(), kAcl, &acl, XATTR_SIZE_MAX);
  if (size >= 0) {
    for (auto& entry : acl.entries) {
      if (le16toh(entry.e_tag) == ACL_GROUP_OBJ) entry.e_perm &= htole16(group_rights);
    }
    if (fsetxattr(draft, kAcl, &acl, size, 0) != 0) return std::nullopt;
    return S_IRWXO;  // They are the ACL's mask.
  }
  const auto has_none = [] { return errno == ENODATA || errno == ENOTSUP; };
  // The draft may have got one from its folder.
  if (!has_none() || (fremovexattr(draft, kAcl) != 0 && !has_none())) return std::nullopt;
  return group_rights;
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
  // Rights that were meant for another group, or as a mask, become no more than everybody's.
  const mode_t others = old.st_mode & S_IRWXO;
  const mode_t kept = copy_acl(target, file.get(), has_group ? S_IRWXO : others).value_or(others);
  fchmod(file.get(), old.st_mode & (S_IRWXU | kept << 3 | S_IRWXO));
  return file;
}

}  // namespace ff
