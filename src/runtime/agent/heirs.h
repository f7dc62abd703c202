// The sealed regions that forked workers have inherited, and not yet opened for themselves. Each
// locks their bytes of its tenant's file. See client/heirs_file.h.
#pragma once

#include <fcntl.h>

#include <map>

#include "base/shared_memory.h"
#include "base/types.h"

namespace ff {

class Heirs {
 public:
  int file_of(TenantId tenant) {
    FileDescriptor& file = files_[tenant];
    if (file.get() < 0) file = make_shared_file("heirs", 0);
    return file.get();
  }
  [[nodiscard]] bool hold(TenantId tenant, RegionId region) const {
    const auto found = files_.find(tenant);
    flock byte{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = region, .l_len = 1};
    return found != files_.end() && fcntl(found->second.get(), F_OFD_GETLK, &byte) == 0 &&
           byte.l_type != F_UNLCK;
  }

 private:
  std::map<TenantId, FileDescriptor> files_;
};

}  // namespace ff
