// A server's two sets of threads, each with its own lock and connections. One serves the read links
// of demand reads, and the other does everything else.
#pragma once

#include "server/server.h"
#include "server_daemon/mail_source.h"

namespace ff {

class ServerHosts {
 public:
  // Binds the listening address at once, and throws if it is in use.
  explicit ServerHosts(const HostOptions& options);

  // The server's network and lock.
  Host& main() { return *main_; }
  // Whoever takes both locks takes this one second.
  Host& demand() { return *demand_; }

  // As in Host. The server must outlive `stop`.
  void start(Server& server, int write_threads);
  void stop();
  void pause();
  void resume(Server& server);

 private:
  DemandReads* reads_ = nullptr;
  const std::unique_ptr<Host> demand_;
  const std::unique_ptr<Host> main_;
  std::optional<MailSource<Referral>> referrals_;
  std::optional<MailSource<DemandReads::Reply>> replies_;
  std::optional<MailSource<RelayedOrder>> to_relay_;
  std::optional<MailSource<OrderPtr>> from_relay_;
};

}  // namespace ff
