#include "base/file_rights.hpp"

#include <grp.h>
#include <linux/limits.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <pwd.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <vector>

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

bool is_member(uid_t user, gid_t group) {
  passwd account{};
  passwd* found = nullptr;
  std::array<char, 4096> texts{};
  if (getpwuid_r(user, &account, texts.data(), texts.size(), &found) != 0) return true;
  if (found == nullptr) return false;
  std::vector<gid_t> groups(NGROUPS_MAX, account.pw_gid);
  int count = NGROUPS_MAX;
  return getgrouplist(account.pw_name, account.pw_gid, groups.data(), &count) < 0 ||
         std::ranges::count(groups, group) > 0;
}

/// With a list, the group's bits of a mode are a mask for its entries. Without it, a user whom it names gets
/// the rights of the group or of the others, and a member of a group that it names may get the others'.
unsigned mode_without(const std::string& list, const struct stat& file) {
  const unsigned mode = file.st_mode;
  const unsigned mask = (mode >> 3) & S_IRWXO;
  unsigned group = mask;
  unsigned others = mode & S_IRWXO;
  posix_acl_xattr_entry entry{};
  for (std::size_t at = sizeof(posix_acl_xattr_header); at + sizeof entry <= list.size();
       at += sizeof entry) {
    std::memcpy(&entry, &list[at], sizeof entry);
    // One who may not even read stays out, whatever groups another host gives them.
    const bool binds_group = entry.e_tag == ACL_USER && (group & ~entry.e_perm) != 0 &&
                             ((entry.e_perm & ACL_READ) == 0 || is_member(entry.e_id, file.st_gid));
    if (binds_group || entry.e_tag == ACL_GROUP_OBJ) group &= entry.e_perm;
    if (entry.e_tag == ACL_USER || entry.e_tag == ACL_GROUP) others &= entry.e_perm & mask;
  }
  return (mode & ALLPERMS & ~(S_IRWXG | S_IRWXO)) | (group << 3) | others;
}

}  // namespace

std::optional<unsigned> plain_mode(const std::string& path, unsigned mode) {
  if ((mode & (S_IRWXG | S_IRWXO)) == 0) return mode & ALLPERMS;
  const auto list = access_list_of(path);
  if (list && list->empty()) return mode & ALLPERMS;
  struct stat file{};
  return list && lstat(path.c_str(), &file) == 0 ? std::optional(mode & mode_without(*list, file))
                                                 : std::nullopt;
}

std::optional<unsigned> mode_within(const std::string& folder, unsigned mode) {
  const bool masks =
      (mode & S_IRWXG) != 0 && getxattr(folder.c_str(), "system.posix_acl_default", nullptr, 0) > 0;
  return masks ? mode : plain_mode(folder, mode);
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
  return set_rights(file, mode_without(*list, old) & ACCESSPERMS, old.st_gid);
}

bool copy_list(const std::string& path, const std::string& file) {
  const auto list = access_list_of(path);
  if (!list) return false;
  if (list->empty()) {
    const auto inherited = access_list_of(file);
    return inherited && (inherited->empty() || lremovexattr(file.c_str(), access_list_name) == 0);
  }
  struct stat old{};
  struct stat own{};
  return lstat(path.c_str(), &old) == 0 && lstat(file.c_str(), &own) == 0 &&
         lsetxattr(file.c_str(), access_list_name, list->data(), list->size(), 0) == 0 &&
         chmod(file.c_str(), own.st_mode & ALLPERMS & (old.st_mode | ~S_IRWXG)) == 0;
}

}  // namespace cairn
