// Passes items from any threads to one, in order. Nobody ever waits for a thread that has lost its
// core, as they would for a lock that it held.
#pragma once

#include <atomic>
#include <memory>
#include <utility>

namespace ff {

template <typename Item>
class alignas(64) MpscQueue {
 public:
  MpscQueue() = default;
  MpscQueue(const MpscQueue&) = delete;
  MpscQueue& operator=(const MpscQueue&) = delete;
  ~MpscQueue() {
    drain([](Item& /*item*/) {});
  }

  template <typename From = Item>
  void push(From&& item) {
    auto* node = new Node{std::forward<From>(item), newest_.load(std::memory_order_relaxed)};
    while (!newest_.compare_exchange_weak(node->next, node)) {
    }
  }
  [[nodiscard]] bool empty() const { return newest_ == nullptr; }
  // Hands over all that was pushed before the call, oldest first.
  template <typename Take>
  void drain(Take take) {
    if (empty()) return;
    Node* oldest = nullptr;
    for (Node* node = newest_.exchange(nullptr); node != nullptr;) {
      node = std::exchange(node->next, std::exchange(oldest, node));
    }
    while (oldest != nullptr) {
      const std::unique_ptr<Node> node(std::exchange(oldest, oldest->next));
      take(node->item);
    }
  }

 private:
  struct Node {
    Item item;
    Node* next;
  };

  std::atomic<Node*> newest_ = nullptr;
};

}  // namespace ff
