// The transport alone: two hosts whose machines do nothing but ask for blocks and lend them.
#include <atomic>
#include <thread>

#include "base/clock.h"
#include "base/memory_map.h"
#include "measure.h"
#include "net/host.h"
#include "net/socket.h"

namespace ff::data_path {
namespace {

class Reactor : public Machine {
 public:
  void on_closed(LinkId /*link*/, Nanos /*now*/) override {}
  void advance(Lane /*lane*/, Nanos /*now*/) override {}
  [[nodiscard]] Nanos next_due(Lane /*lane*/) const override { return kNever; }
};

class Loan final : public Chore {
 public:
  Loan(std::uint64_t id, Bytes page) : id_(id), page_(page) {}
  void run(Outlet& outlet) override {
    outlet.send_frozen({id_, {.bytes = kBlockBytes}}, {&page_, 1});
  }

 private:
  std::uint64_t id_;
  Bytes page_;
};

// Demand reads get one warm block, like the bare ping-pong. Bulk reads get cold ones.
class Lender : public Reactor {
 public:
  explicit Lender(Network& network) : network_(network) {
    memory_.advise(MADV_HUGEPAGE);
    std::ranges::fill(memory_.bytes(), std::byte{1});
  }

  void on_message(LinkId link, Lane lane, const Message& message, Nanos /*now*/) override {
    const std::uint64_t id = std::get<Gather>(message).id;
    const std::size_t block = lane == Lane::kDemand ? 0 : mix(id) % kRegionBlocks;
    network_.hand_out(
        link, lane,
        std::make_unique<Loan>(id, memory_.bytes().subspan(block * kBlockBytes, kBlockBytes)));
  }

 private:
  Network& network_;
  MemoryMap memory_{kRegionBlocks * kBlockBytes};
};

// Asks for another block whenever one arrives.
class Asker : public Reactor {
 public:
  explicit Asker(Network& network) : network_(network) {}

  void ask(LinkId link, Lane lane) {
    network_.send(link, lane, Gather{.id = static_cast<std::uint64_t>(clock_now())});
  }
  void on_message(LinkId link, Lane lane, const Message& message, Nanos now) override {
    if (lane == Lane::kDemand) {
      round_trips.push_back(now - static_cast<Nanos>(std::get<Fragment>(message).id));
    } else {
      ++bulk_blocks;
    }
    ask(link, lane);
  }

  std::vector<Nanos> round_trips;
  std::size_t bulk_blocks = 0;

 private:
  Network& network_;
};

// One demand read at a time, beside `streams` links that each keep 64 bulk reads in flight.
void measure_load(const Settings& settings, int streams) {
  const std::string address = net::local_address(net::listen_on("127.0.0.1:0").get());
  const CpuOptions cpu{.bulk_threads = streams == 0 ? 0 : 2, .spin = settings.spin};
  const auto server = make_host({.listen = address, .cpu = cpu});
  const auto client = make_host({.cpu = cpu});
  Lender lender(*server);
  Asker asker(*client);
  asker.ask(client->connect(address), Lane::kDemand);
  for (int stream = 0; stream < streams; ++stream) {
    const LinkId link = client->connect(address);
    for (int i = 0; i < 64; ++i) asker.ask(link, Lane::kBulk);
  }
  server->start(lender);
  client->start(asker);
  std::this_thread::sleep_for(std::chrono::nanoseconds(settings.duration_ns));
  client->stop();
  server->stop();

  report_latency(streams == 0 ? "transport: round trip" : "transport: round trip beside bulk",
                 asker.round_trips);
  if (streams == 0) return;
  const auto bits = static_cast<double>(asker.bulk_blocks * kBlockBytes * 8);
  report("transport: bulk on two threads", bits / static_cast<double>(settings.duration_ns),
         "Gb/s");
}

}  // namespace

void measure_transport(const Settings& settings) {
  measure_load(settings, 0);
  measure_load(settings, 4);
}

}  // namespace ff::data_path
