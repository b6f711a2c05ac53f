#include "serve/server.h"

#include <fmt/ranges.h>

#include "base/error.h"
#include "env/os/tls.h"
#include "serve/addressee.h"
#include "serve/audit.h"
#include "serve/listener.h"
#include "serve/metrics.h"
#include "serve/routes.h"

namespace tidecp::serve {

class Server::Impl {
 public:
  Impl(const Services& services, const Options& options)
      : services_(services),
        tls_(options.tls),
        listener_(options.host, options.port, tls_ ? tls_->for_clients() : nullptr, options.policy,
                  options.prepare_batch_thread) {
    const bool loopback = listener_.endpoint().address().is_loopback();
    access_.emplace(services.access, options.tokens,
                    loopback ? std::optional(options.host) : std::nullopt);
    routes_ = console_routes();
    std::ranges::move(
        batch_routes(services, metrics_.sensors(), options.policy.entry_mebibytes << 20),
        std::back_inserter(routes_));
    for (const auto routes_of : {version_routes, factor_routes, component_routes, hour_routes,
                                 finding_routes, pattern_routes, known_good_routes, query_routes,
                                 similar_routes, decompose_routes, sensor_routes, backup_routes}) {
      std::ranges::move(routes_of(services), std::back_inserter(routes_));
    }
    std::ranges::move(network_routes(services, options.maxmind), std::back_inserter(routes_));
    std::ranges::move(cluster_routes(services, tls_.get()), std::back_inserter(routes_));
    std::ranges::move(sign_in_routes(services, options.sign_in), std::back_inserter(routes_));
    std::ranges::move(access_routes(services, options.tokens.has_value()),
                      std::back_inserter(routes_));
    routes_.push_back(open_in_trial(
        {"GET", "/metrics", no_arguments(), Audience::kReader,
         [this](Call& call) {
           call.exchange().reply(200, Metrics::kContentType,
                                 metrics_.scrape(services_, tls_.get(), listener_.connections()));
         },
         Work::kMetrics}));
    for (const Route& route : routes_) {
      if (route.pattern.starts_with("/v1/"))
        metrics_.expect_failures_of(std::string(route.pattern));
    }
  }

  void start() { listener_.start(std::bind_front(&Impl::plan, this)); }

  void finish(Duration patience) { listener_.finish(patience); }

  uint16_t port() const { return listener_.endpoint().port(); }

 private:
  void plan(Exchange& exchange, Plan& plan) {
    const Time start = std::chrono::steady_clock::now();
    const auto counting_as = [this, &exchange, start](std::string_view route) {
      return [this, &exchange, start, route] {
        metrics_.count_request(std::string(route), exchange.status(),
                               std::chrono::steady_clock::now() - start);
      };
    };
    plan.done = counting_as("none");
    Call call(exchange);
    const Route& route = route_for(call);
    plan.done = counting_as(route.pattern);
    if (route.audience != Audience::kAnyone) call.set_caller(identify(exchange, route));
    plan.customer = fmt::to_string(fmt::join(call.caller().sites, ","));
    if (const std::string cause = objection(call.caller(), route); !cause.empty()) {
      plan.work = Work::kStatus;
      plan.answer = [this, cause, call]() mutable { forbid(services_.access, call, cause); };
      return;
    }
    // Learning the modes may take a wait, so such a route's arguments are checked on its thread.
    const bool takes_modes = std::ranges::count(route.arguments, kEachMode, &Argument::name) > 0;
    if (!takes_modes) call.accept(route.arguments);
    plan.most_body_bytes = kMostEmptyBodyBytes;
    if (has_body(route.arguments)) {
      plan.body_limit = route.work == Work::kQuery ? kMaxQueryBytes : kMaxJsonBytes;
    }
    const bool wants_hundreds = call.takes("top") && call.text("top").value_or("").size() > 2;
    plan.work = route.work == Work::kRead && wants_hundreds ? Work::kList : route.work;
    if (route.check_memory) {
      plan.check_memory = [this, &route, call](BytesView held, size_t total) mutable {
        insist_on_cluster(call, route);
        route.check_memory(call, held, total);
      };
    }
    plan.answer = [this, &route, takes_modes, call = std::move(call)]() mutable {
      if (route.audience != Audience::kAnyone) {
        // The token may have been revoked while the body came, or the request waited for a thread.
        identify(call.exchange(), route);
        insist_on_cluster(call, route);
      }
      if (takes_modes) call.accept(with_modes_named(route.arguments));
      audited(services_.access, route, call, [&] {
        if (route.work != Work::kBatch) call.accept_body();
        answer(route, call);
      });
    };
  }

  static std::string objection(const Caller& caller, const Route& route) {
    std::string cause = caller.objection(route.audience);
    if (!cause.empty() || !caller.is_bound() || route.is_narrowed) return cause;
    return "this is of all sites, and the token is bound to some";
  }

  Arguments with_modes_named(const Arguments& arguments) const {
    const flows::Schema schema = services_.cluster.settings().schema;
    Arguments named;
    for (const Argument& argument : arguments) {
      if (argument.name != kEachMode) {
        named.push_back(argument);
        continue;
      }
      for (int mode = 0; mode < schema.modes(); ++mode) {
        named.push_back({schema.mode_name(mode), argument.form});
      }
    }
    return named;
  }

  // Only a batch is told that a restore keeps the cluster busy. Others should try another URL.
  void insist_on_cluster(Call& call, const Route& route) const try {
    insist_on_addressee(services_.cluster, call.exchange(), route.is_open_in_trial,
                        call.takes("allow_stale") && call.flag("allow_stale"));
  } catch (const Error& error) {
    if (error.code() != Code::kBusy || route.check_memory) throw;
    throw Error(Code::kUnavailable, "{}", error.what());
  }

  Caller identify(Exchange& exchange, const Route& route) const try {
    return access_->identify(exchange, route.is_write());
  } catch (const Rejection& rejection) {
    if (rejection.status() == 401)
      refuse_if_unnamed_trial(services_.cluster, exchange, route.is_open_in_trial);
    throw;
  }

  // Only a version can be gone for good. `latest` will name the next one.
  void answer(const Route& route, Call& call) const {
    try {
      route.answer(call);
    } catch (const Rejection& rejection) {
      if (rejection.status() == 403) forbid(services_.access, call, rejection.what());
      throw;
    } catch (const Error& error) {
      const bool is_of_latest = call.takes("version") && call.text("version") == "latest";
      if (error.code() != Code::kGone || !is_of_latest) throw;
      throw Error(Code::kUnavailable, "{}: the next version will be whole", error.what());
    }
  }

  const Route& route_for(Call& call) const {
    Exchange& exchange = call.exchange();
    const std::string_view method = exchange.method() == "HEAD" ? "GET" : exchange.method();
    std::set<std::string_view> allowed;
    for (const Route& route : routes_) {
      if (!call.match(route.pattern)) continue;
      if (route.method == method) return route;
      allowed.insert(route.method);
      if (route.method == "GET") allowed.insert("HEAD");
    }
    if (allowed.empty()) throw Error(Code::kNotFound, "nothing is at {:.200}", exchange.target());
    const std::string methods = fmt::to_string(fmt::join(allowed, ", "));
    exchange.set_header("Allow", methods);
    throw Rejection(405, "this path takes only " + methods);
  }

  const Services services_;
  Routes routes_;
  Metrics metrics_;
  std::optional<Access> access_;
  const std::shared_ptr<os::Tls> tls_;
  Listener listener_;  // Last, so that its threads end before what they use.
};

Server::Server(const Services& services, const Options& options)
    : impl_(std::make_unique<Impl>(services, options)) {}

Server::~Server() = default;

void Server::start() { impl_->start(); }

void Server::finish(Duration patience) { impl_->finish(patience); }

uint16_t Server::port() const { return impl_->port(); }

}  // namespace tidecp::serve
