// Which batch's vectors each server has last been sent for each tenant. A wrong guess costs only a
// refusal or a second sending, since each write names the sending that it needs.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/machine.h"

namespace ff {

class SentVectors {
 public:
  // The vectors that some sections of one batch share.
  struct Shared {
    std::uint64_t serial = 0;  // 0: there are none.
    Bytes vectors;
  };
  struct Sending {
    std::uint32_t id = 0;
    bool is_new = false;  // The caller must make it.
  };

  Shared share(Bytes vectors) { return {++last_serial_, vectors}; }
  Sending sending_for(LinkId link, TenantId tenant, const Shared& shared) {
    Last& last = last_[{link, tenant}];
    if (last.serial == shared.serial) return {last.id};
    last_id_ = std::max(last_id_ + 1, 1U);
    last = {shared.serial, last_id_};
    return {last_id_, true};
  }
  // A write that named this sending has been turned away, perhaps for the lack of it.
  void doubt(LinkId link, TenantId tenant, std::uint32_t id) {
    const auto last = last_.find({link, tenant});
    if (last != last_.end() && last->second.id == id) last_.erase(last);
  }
  void on_closed(LinkId link) {
    absl::erase_if(last_, [&](const auto& each) { return each.first.first == link; });
  }

 private:
  struct Last {
    std::uint64_t serial = 0;
    std::uint32_t id = 0;
  };

  absl::flat_hash_map<std::pair<LinkId, TenantId>, Last> last_;
  std::uint64_t last_serial_ = 0;
  std::uint32_t last_id_ = 0;
};

}  // namespace ff
