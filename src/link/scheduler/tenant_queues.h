// Where demand and rebuilds wait for a server's link.
#pragma once

#include <algorithm>
#include <deque>

#include "link/fair_queue.h"
#include "link/scheduler/link_scheduler.h"

namespace ff {

class TransferQueue {
 public:
  // False if it is full.
  bool push(const Transfer& transfer, std::size_t limit_bytes) {
    if (bytes_ >= limit_bytes || size() >= kMostTransfers) return false;
    bytes_ += transfer.bytes;
    transfers_.push_back(transfer);
    return true;
  }
  Transfer pop() {
    const Transfer transfer = front();
    bytes_ -= transfer.bytes;
    transfers_.pop_front();
    return transfer;
  }
  // Moves reads for the first one's link up behind it, until they make up so many bytes. A send
  // costs as much as five blocks, so short reads that took turns among their nodes could not fill a
  // link.
  void gather_for_front(std::uint32_t bytes) {
    const auto shares_send = [link = front().link](const Transfer& each) {
      return each.link == link;
    };
    const auto first = transfers_.begin();
    const auto last = first + static_cast<std::ptrdiff_t>(std::min(size(), kSearchedTransfers));
    auto found = first;
    std::uint32_t gathered = 0;
    for (auto place = first; gathered < bytes; gathered += place++->bytes) {
      found = std::find_if(found, last, shares_send);
      if (found == last || found->kind != TransferKind::kDemandSlice) return;
      const Transfer read = *found;
      std::shift_right(place, ++found, 1);
      *place = read;
    }
  }

  [[nodiscard]] bool empty() const { return transfers_.empty(); }
  [[nodiscard]] std::size_t size() const { return transfers_.size(); }
  [[nodiscard]] const Transfer& front() const { return transfers_.front(); }

 private:
  static constexpr std::size_t kMostTransfers = 65536;  // However small they are.
  static constexpr std::size_t kSearchedTransfers = 64;

  std::deque<Transfer> transfers_;
  std::size_t bytes_ = 0;
};

// One class of traffic: a queue for each tenant, and the order in which they are served.
struct TenantQueues {
  FairQueue order;
  std::vector<TransferQueue> waiting;  // By flow.

  TransferQueue& of(Flow flow) {
    if (flow >= waiting.size()) waiting.resize(flow + 1);
    return waiting[flow];
  }
  // No tenant with a transfer has lost its place. It checks one in turn, to stay cheap.
  [[nodiscard]] bool is_in_order(std::uint64_t turn) const {
    if (waiting.empty()) return order.empty();
    const auto flow = static_cast<Flow>(mix(turn) % waiting.size());
    return waiting[flow].empty() || order.is_waiting(flow);
  }
};

}  // namespace ff
