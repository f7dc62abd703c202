#pragma once

#include "net/host.h"
#include "server/mailbox.h"

namespace ff {

// Has a host's first thread advance its machine whenever the machine's mailbox has mail items.
template <typename MailItem>
class MailSource final : public WorkSource {
 public:
  // Before the host starts.
  MailSource(Mailbox<MailItem>& mailbox, Host& host, Machine& machine)
      : mailbox_(mailbox), host_(host), machine_(machine) {
    mailbox.set_bell([&host] { host.wake(0); });
    host.add_source(0, *this);
  }

  bool poll(Nanos /*now*/) override {
    if (mailbox_.empty()) return false;
    const Host::Guard guard(host_);
    machine_.advance(Lane::kDemand, guard.now());
    return true;
  }
  Nanos before_sleep(Nanos now) override { return mailbox_.empty() ? kNever : now; }
  void after_sleep() override {}

 private:
  Mailbox<MailItem>& mailbox_;
  Host& host_;
  Machine& machine_;
};

}  // namespace ff
