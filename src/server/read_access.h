// All that a thread may use of a server without the machine's lock.
#pragma once

#include "server/block_store.h"
#include "server/heat.h"
#include "server/mailbox.h"
#include "server/read_order.h"
#include "server/read_view.h"
#include "server/sessions.h"

namespace ff {

class ReadAccess {
 public:
  ReadAccess(const ServerOptions& server_options, BlockStore& server_store,
             const Sessions& server_sessions)
      : options(server_options), store(server_store), sessions(server_sessions) {}

  // It lasts as long as the caller's EpochReclaimer::Visit, or its hold of the machine's lock.
  [[nodiscard]] const ReadView& view() const { return *current_; }
  // For the machine.
  void publish(ReadView view) {
    auto old = std::exchange(view_, std::make_shared<ReadView>(std::move(view)));
    current_ = view_.get();
    store.grace().retire([old = std::move(old)] {});
  }

  const ServerOptions& options;
  // Of these two, only the calls that say so.
  BlockStore& store;
  const Sessions& sessions;
  Heat heat;
  Mailbox<Referral> referrals;
  Mailbox<RelayedOrder> relayed;
  std::atomic<std::uint64_t> sent_to_relays = 0;  // Blocks.
  // Regions in which a reader has found a block without sums, by a hash. 0: none.
  std::array<std::atomic<RegionId>, 64> unsummed_regions{};

 private:
  alignas(64) std::shared_ptr<const ReadView> view_ = std::make_shared<ReadView>();
  std::atomic<const ReadView*> current_ = view_.get();
};

}  // namespace ff
