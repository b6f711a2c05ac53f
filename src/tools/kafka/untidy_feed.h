#pragma once

// Simulated feeds for promise_test.cc. They know which connection each row is of.

#include <fmt/format.h>

#include <algorithm>
#include <random>
#include <set>

#include "flows/field.h"
#include "flows/timestamp.h"

namespace tidecp::kafka {

// Rows that no cut parts.
struct Line {
  std::string text;
  int connection = 0;
  int time = 0;  // Of their export, from the feed's start.
};

using Log = std::vector<Line>;

struct Feed {
  static constexpr int64_t kStart = 1'767'225'600 - 1000;  // It goes on past midnight.
  static constexpr int kSeconds = 2400;

  struct Connection {
    Key client;
    bool is_plain = false;  // A complete feed shows its beginning.
    bool is_reported_first = false;
    bool has_copy = false;  // Two routers report it.
  };

  std::vector<Connection> connections;
  Log lines;

  static std::string host(int client) {
    return fmt::format("10.0.{}.{}", client / 256, client % 256);
  }

  void keep_to_its_time() {
    std::ranges::stable_sort(lines, {}, &Line::time);
    std::erase_if(lines, [](const Line& it) { return it.time < 0 || it.time >= kSeconds; });
  }
};

// Up to 80 devices export to one collector, each by its own clock and timeouts. The first few are
// busy, and the others are idle for minutes. Each client calls one server once.
class UntidyFeed {
 public:
  enum class Kind : uint8_t { kRouters, kUnnamedRouters, kInterfaces, kFirewalls };

  UntidyFeed(Kind kind, std::mt19937& random) : kind_(kind), random_(random) {
    devices_.resize(one_of({2, 3, 8, 80}));
    for (Device& it : devices_) {
      it = {one_of({15, 15, 60, 300}), one_of({60, 120, 300}), 0, pick(2) == 0};
      if (kind == Kind::kRouters || kind == Kind::kFirewalls) {
        it.clock = one_of({0, 0, 0, 40, -200, 700, -3600, 86'400});
      }
    }
    if (kind == Kind::kUnnamedRouters) devices_[0].idle_timeout = 15;
    const int busy = 1 + pick(2);
    if (kind == Kind::kRouters) show_copies();
    for (int start = -600; start < Feed::kSeconds; start += 1 + pick(3)) {
      add(pick(busy), start, pick(8) == 0);
      if (pick(6) == 0) add(pick(static_cast<int>(devices_.size())), start, pick(4) != 0);
    }
    feed_.keep_to_its_time();
    // A device's first record does not show whether it follows a gap, or has a fast clock.
    std::set<int> seen;
    for (const Line& line : feed_.lines) {
      if (seen.insert(device_of_[line.connection]).second)
        feed_.connections[line.connection].is_plain = false;
    }
  }

  Feed take() && { return std::move(feed_); }

 private:
  static constexpr int kFin = 1, kSyn = 2, kPush = 8, kAck = 16;

  // What begins so early may have been open: a pause of two minutes, and the longest timeout.
  static constexpr int kOpeningSeconds = 460;

  struct Device {
    int idle_timeout = 0;
    int active_timeout = 0;
    int clock = 0;  // How fast it is.
    bool ends_at_fin = false;
  };

  int pick(int count) { return static_cast<int>(random_() % count); }
  int one_of(std::initializer_list<int> all) {
    return all.begin()[pick(static_cast<int>(all.size()))];
  }
  int number() const { return static_cast<int>(feed_.connections.size()) - 1; }
  int64_t time_at(int device, int time) const {
    return Feed::kStart + time + devices_[device].clock;
  }
  void put(int time, std::string text) { feed_.lines.push_back({std::move(text), number(), time}); }

  void add(int device, int start, bool is_long) {
    device_of_.push_back(device);
    const int lasts = !is_long ? 0 : pick(2) == 0 ? 8 : 10 + pick(900);
    feed_.connections.push_back({flows::read_address(Feed::host(number() + 1)).value,
                                 start > (is_long ? kOpeningSeconds : 0)});
    if (kind_ == Kind::kFirewalls) return add_session(device, start, start + lasts);
    if (kind_ == Kind::kInterfaces) return add_windows(device, start, start + lasts);
    const bool is_udp = pick(4) < (is_long ? 3 : 1);
    add_flows(device, start, start + lasts, is_udp);
    // A second router on the path shows a copy only if their clocks agree.
    const int other = pick(static_cast<int>(devices_.size()));
    if (kind_ == Kind::kRouters && other != device && pick(4) == 0 &&
        devices_[other].clock == devices_[device].clock) {
      add_flows(other, start, start + lasts, is_udp);
      feed_.connections.back().has_copy = true;
    }
  }

  // Until a reader has seen a copy, it takes its routers for those of different paths.
  void show_copies() {
    devices_.back().clock = devices_.front().clock;
    device_of_.push_back(0);
    feed_.connections.push_back({flows::read_address(Feed::host(0)).value, false, false, true});
    put(0, flow(0, 0, 0, kSyn, false) +
               flow(static_cast<int>(devices_.size()) - 1, 0, 0, kSyn, false));
  }

  // A last record of under five seconds would look like a call of its own.
  void add_flows(int device, int start, int end, bool is_udp) {
    const Device& it = devices_[device];
    for (int time = start, length = 0; time == start || time + 5 <= end;
         time += it.active_timeout) {
      length = std::min(it.active_timeout, end - time);
      const bool is_last = time + length + 5 > end;
      const int flags =
          is_udp ? 0 : kAck | kPush | (time == start ? kSyn : 0) | (is_last ? kFin : 0);
      const bool ends_at_fin = (flags & kFin) != 0 && it.ends_at_fin;
      const int exported = time + length + (is_last && !ends_at_fin ? it.idle_timeout : 0);
      const bool is_reply_first = pick(2) == 0;
      put(exported, flow(device, time, length, flags, is_reply_first) +
                        flow(device, time, length, flags, !is_reply_first));
      if (ends_at_fin)
        put(exported + 1 + it.idle_timeout, flow(device, time + length + 1, 0, kAck, false));
    }
  }

  std::string flow(int device, int start, int lasts, int flags, bool is_reply) const {
    const std::array hosts{Feed::host(number()), std::string("::1")};
    const std::array ports{40000 + number(), 443};
    return fmt::format(
        R"({{"src_addr":"{}","dst_addr":"{}","src_port":{},"dst_port":{},"proto":{},"tcp_flags":{},)"
        R"("packets":{},"time_flow_start_ns":{}000000000,"time_flow_end_ns":{}000000000{}}})"
        "\n",
        hosts[is_reply], hosts[!is_reply], ports[is_reply], ports[!is_reply], flags == 0 ? 17 : 6,
        flags, flags == kAck ? 1 : 9, time_at(device, start), time_at(device, start + lasts),
        kind_ == Kind::kRouters ? fmt::format(R"(,"sampler_address":"192.0.2.{}")", device + 1)
                                : "");
  }

  // As in AWS's default fields, each minute of a connection has a record with no flags.
  void add_windows(int device, int start, int end) {
    const std::array hosts{Feed::host(number()), std::string("::1")};
    const std::array ports{40000 + number(), 443};
    for (int time = start; time <= end; time += 60) {
      std::string text;
      for (const bool is_reply : {false, true}) {
        text += fmt::format(
            R"({{"interface-id":"eni-{}","srcaddr":"{}","dstaddr":"{}","srcport":{},"dstport":{},)"
            R"("protocol":6,"packets":12,"start":{},"end":{},"log-status":"OK"}})"
            "\n",
            device, hosts[is_reply], hosts[!is_reply], ports[is_reply], ports[!is_reply],
            Feed::kStart + time, Feed::kStart + time + 55);
      }
      put(time + 55 + devices_[device].idle_timeout % 20, text);
    }
    feed_.connections.back().is_plain = start > kOpeningSeconds;
  }

  // One rule in ten logs beginnings too.
  void add_session(int device, int start, int end) {
    const auto stamp = [&](int time) { return flows::format_timestamp(time_at(device, time)); };
    const auto event = [&](int time, std::string_view action) {
      put(time,
          fmt::format(R"({{"observer":{{"name":"fw{}"}},"source":{{"ip":"{}","port":{}}},)"
                      R"("destination":{{"ip":"::1","port":443}},"network":{{"transport":"tcp"}},)"
                      R"("event":{{"action":"flow_{}","start":"{}","end":"{}"}}}})"
                      "\n",
                      device, Feed::host(number()), 40000 + number(), action, stamp(start),
                      stamp(time)));
    };
    if (pick(10) == 0) event(start, "started");
    event(end, "terminated");
    feed_.connections.back().is_plain = start > kOpeningSeconds;
  }

  const Kind kind_;
  std::mt19937& random_;
  std::vector<Device> devices_;
  std::vector<int> device_of_;  // By connection.
  Feed feed_;
};

}  // namespace tidecp::kafka
