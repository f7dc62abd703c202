// Has the controllers show each other their marks, so that all refuse an etcd that one can
// disprove.
#pragma once

#include <thread>

#include "admin/admin_server.h"
#include "controller_daemon/ledger.h"

namespace ff {

class SeenCommitExchange {
 public:
  SeenCommitExchange(const ClusterConfig& config, std::size_t controller, Ledger& ledger)
      : config_(config), controller_(controller), ledger_(ledger) {}

  void serve(AdminServer& admin) const;
  // Asks the others once before it returns, and then every lease. One that is silent is passed
  // over.
  void start();

 private:
  void ask() const;

  const ClusterConfig& config_;
  const std::size_t controller_;
  Ledger& ledger_;
  std::jthread thread_;
};

}  // namespace ff
