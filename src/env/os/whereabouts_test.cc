#include "env/os/whereabouts.h"

#include <gtest/gtest.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/use_future.hpp>

#include "base/error.h"

namespace tidecp::os {
namespace {

using Endpoints = Whereabouts::Endpoints;

Endpoints at_ports(std::initializer_list<uint16_t> ports) {
  Endpoints endpoints;
  for (const uint16_t port : ports) endpoints.emplace_back(asio::ip::address_v4::loopback(), port);
  return endpoints;
}

std::future<Endpoints> find(asio::io_context& context, Whereabouts& name) {
  return asio::co_spawn(context, name.find([] { return false; }), asio::use_future);
}

Endpoints await(asio::io_context& context, std::future<Endpoints> found) {
  context.restart();
  while (found.wait_for(0s) != std::future_status::ready) context.run_one();
  return found.get();
}

TEST(Whereabouts, ASlowNameHoldsUpNoOther) {
  asio::io_context context;
  std::promise<Endpoints> late;
  Whereabouts slow("slow:1",
                   [answer = late.get_future().share()](const HostPort&) { return answer.get(); });
  Whereabouts quick("quick:2", [](const HostPort& target) { return at_ports({target.port}); });
  auto first = find(context, slow);
  EXPECT_EQ(await(context, find(context, quick)), at_ports({2}));
  late.set_value(at_ports({1}));
  EXPECT_EQ(await(context, std::move(first)), at_ports({1}));
}

TEST(Whereabouts, TheLastAnswerStandsWithTheEndpointThatWorkedFirst) {
  asio::io_context context;
  std::promise<void> released;
  const auto calls = std::make_shared<std::atomic<int>>();
  Whereabouts name("name:1", [calls, wait = released.get_future().share()](const HostPort&) {
    if (++*calls == 1) return at_ports({1, 2});
    wait.wait();
    throw Error(Code::kUnavailable, "no such name");
  });
  EXPECT_EQ(await(context, find(context, name)), at_ports({1, 2}));
  name.prefer(at_ports({2}).front());
  EXPECT_EQ(await(context, find(context, name)), at_ports({2, 1}));
  released.set_value();
  EXPECT_EQ(await(context, find(context, name)), at_ports({2, 1}));
}

}  // namespace
}  // namespace tidecp::os
