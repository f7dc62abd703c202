// Passes values between threads that must never wait for each other.
#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <memory>
#include <vector>

namespace ff {

// Any thread may post, and one at a time may take.
template <typename MailItem>
class Mailbox {
 public:
  Mailbox() = default;
  Mailbox(const Mailbox&) = delete;
  Mailbox& operator=(const Mailbox&) = delete;
  ~Mailbox() { take_all(); }

  // Before any thread posts. `ring` wakes the taker.
  void set_bell(std::function<void()> ring) { ring_ = std::move(ring); }

  void post(MailItem mail_item) {
    Node* node = std::make_unique<Node>(Node{std::move(mail_item), newest_}).release();
    while (!newest_.compare_exchange_weak(node->earlier, node)) {
    }
    if (ring_) ring_();
  }
  [[nodiscard]] bool empty() const { return newest_ == nullptr; }
  // Oldest first.
  std::vector<MailItem> take_all() {
    std::vector<MailItem> mail_items;
    for (Node* next = empty() ? nullptr : newest_.exchange(nullptr); next != nullptr;) {
      const std::unique_ptr<Node> node(std::exchange(next, next->earlier));
      mail_items.push_back(std::move(node->mail_item));
    }
    std::ranges::reverse(mail_items);
    return mail_items;
  }

 private:
  struct Node {
    MailItem mail_item;
    Node* earlier;
  };

  alignas(64) std::atomic<Node*> newest_ = nullptr;
  std::function<void()> ring_;
};

}  // namespace ff
