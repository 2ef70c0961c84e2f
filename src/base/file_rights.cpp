#include "base/file_rights.hpp"

#include <linux/limits.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

namespace cairn {
namespace {

constexpr const char* access_list_name = "system.posix_acl_access";

bool means_no_list(int error) { return error == ENODATA || error == ENOTSUP; }

/// An empty text if it has none.
std::optional<std::string> access_list_of(const std::string& path) {
  if (lgetxattr(path.c_str(), access_list_name, nullptr, 0) < 0)
    return means_no_list(errno) ? std::optional<std::string>("") : std::nullopt;
  std::string list(XATTR_SIZE_MAX, 0);
  const ssize_t size = lgetxattr(path.c_str(), access_list_name, list.data(), list.size());
  return size < 0 ? std::nullopt : std::optional(list.substr(0, size));
}

/// With a list, the group's bits of a mode are a mask for its entries. Without it, a user whom it names gets
/// the rights of the group or of the others, and a member of a group that it names may get the others'.
unsigned mode_without(const std::string& list, unsigned mode) {
  const unsigned mask = (mode >> 3) & S_IRWXO;
  unsigned group = mask;
  unsigned others = mode & S_IRWXO;
  posix_acl_xattr_entry entry{};
  for (std::size_t at = sizeof(posix_acl_xattr_header); at + sizeof entry <= list.size();
       at += sizeof entry) {
    std::memcpy(&entry, &list[at], sizeof entry);
    if (entry.e_tag == ACL_USER || entry.e_tag == ACL_GROUP_OBJ) group &= entry.e_perm;
    if (entry.e_tag == ACL_USER || entry.e_tag == ACL_GROUP) others &= entry.e_perm & mask;
  }
  return (mode & ALLPERMS & ~(S_IRWXG | S_IRWXO)) | (group << 3) | others;
}

}  // namespace

std::optional<unsigned> plain_mode(const std::string& path, unsigned mode) {
  if ((mode & (S_IRWXG | S_IRWXO)) == 0) return mode & ALLPERMS;
  const auto list = access_list_of(path);
  return list ? std::optional(mode_without(*list, mode)) : std::nullopt;
}

bool set_rights(const Descriptor& file, unsigned mode, unsigned group) {
  if ((((mode >> 3) ^ mode) & S_IRWXO) != 0 && fchown(file.get(), -1, group) != 0) {
    const unsigned both = mode & (mode >> 3) & S_IRWXO;
    mode = (mode & ~(S_IRWXG | S_IRWXO)) | (both << 3) | both;
  }
  return fchmod(file.get(), mode) == 0;
}

bool copy_rights(const std::string& path, const Descriptor& file) {
  struct stat old{};
  const auto list = access_list_of(path);
  if (!list || lstat(path.c_str(), &old) != 0) return false;
  // It may have one from its folder.
  if (fremovexattr(file.get(), access_list_name) != 0 && !means_no_list(errno)) return false;
  if (!list->empty() && fchown(file.get(), -1, old.st_gid) == 0 &&
      fsetxattr(file.get(), access_list_name, list->data(), list->size(), 0) == 0)
    return true;
  return set_rights(file, mode_without(*list, old.st_mode) & ACCESSPERMS, old.st_gid);
}

}  // namespace cairn
