// A host that runs no threads, and loses what is sent.
#pragma once

#include "net/host.h"

namespace ff {

class StubHost : public Host {
 public:
  static constexpr LinkId kOnlyLink = 1;

  LinkId connect(const std::string& /*address*/) override { return kOnlyLink; }
  void close(LinkId /*link*/) override {}
  WireLoad wire(Nanos /*now*/) override { return {}; }
  void add_source(Thread /*thread*/, WorkSource& /*source*/) override {}
  void start(Machine& /*machine*/) override {}
  void stop() override {}
  void pause() override {}
  void resume(Machine& /*machine*/) override {}
  void wake(Thread /*thread*/) override {}
  void watch(Thread /*thread*/, int /*fd*/) override {}
  void unwatch(Thread /*thread*/, int /*fd*/) override {}
  void throttle(double /*gbps*/) override {}
};

}  // namespace ff
