#include "serve/server.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/error.h"
#include "flows/number.h"
#include "serve/audit.h"
#include "serve/listener.h"
#include "serve/metrics.h"
#include "serve/routes.h"

namespace tidecp::serve {
namespace {

// Whether it has some of these machines, and has seen the others leave.
bool has_stayed_on(const Identity& cluster, const Machines& known) {
  return std::ranges::find_first_of(known, cluster.machines) != known.end() &&
         std::ranges::all_of(known, [&](const std::string& it) {
           return cluster.machines.contains(it) || cluster.former_machines.contains(it);
         });
}

}  // namespace

class Server::Impl {
 public:
  Impl(const Services& services, const Options& options)
      : services_(services),
        tls_(options.credentials ? std::optional(options.credentials->server_context())
                                 : std::nullopt),
        listener_(options.host, options.port, tls_ ? tls_->native_handle() : nullptr,
                  options.policy, options.prepare_batch_thread) {
    const bool loopback = listener_.endpoint().address().is_loopback();
    access_.emplace(
        services.access,
        options.credentials ? std::optional(options.credentials->tokens()) : std::nullopt,
        loopback ? std::optional(options.host) : std::nullopt);
    routes_ = console_routes();
    std::ranges::move(
        batch_routes(services, metrics_.sensors(), options.policy.entry_mebibytes << 20),
        std::back_inserter(routes_));
    for (const auto routes_of :
         {version_routes, factor_routes, component_routes, hour_routes, finding_routes,
          known_good_routes, query_routes, decompose_routes, backup_routes}) {
      std::ranges::move(routes_of(services), std::back_inserter(routes_));
    }
    std::optional<int64_t> expiry;
    if (options.credentials) {
      expiry = options.credentials->expiry();
      metrics_.note_certificate(*expiry);
      const std::string warning = os::expiry_warning(*expiry, time(nullptr));
      if (!warning.empty()) spdlog::warn(warning);
    }
    std::ranges::move(cluster_routes(services, expiry), std::back_inserter(routes_));
    std::ranges::move(access_routes(services, options.credentials.has_value()),
                      std::back_inserter(routes_));
    routes_.push_back({"GET", "/metrics", no_arguments(), Audience::kReader,
                       [this](Call& call) {
                         call.exchange().reply(200, Metrics::kContentType,
                                               metrics_.scrape(services_, listener_.connections()));
                       },
                       Work::kStatus});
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
    if (route.audience != Audience::kAnyone)
      call.set_caller(access_->identify(exchange, route.is_write()));
    if (const std::string cause = call.caller().objection(route.audience); !cause.empty()) {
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
        insist_on_cluster(call.exchange());
        route.check_memory(call, held, total);
      };
    }
    plan.answer = [this, &route, takes_modes, call = std::move(call)]() mutable {
      if (route.audience != Audience::kAnyone) {
        // The token may have been revoked while the body came, or the request waited for a thread.
        access_->identify(call.exchange(), route.is_write());
        insist_on_cluster(call.exchange());
      }
      if (takes_modes) call.accept(with_modes_named(route.arguments));
      audited(services_.access, route, call, [&] {
        if (route.work != Work::kBatch) call.accept_body();
        answer(route, call);
      });
    };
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

  // A URL that a client has learnt may lead to another cluster: a later one on a removed machine,
  // which shares no id, or the original of a copy, whose newest id the copy has left behind. A
  // restore may be a trial, and a resumed cluster that lacks a machine may be a copy, so a client
  // must choose either, by the headers of the reply. See journal/lineage.md.
  void insist_on_cluster(Exchange& exchange) const {
    const Lineage meant = parse_lineage(exchange.header(kLineageHeader));
    if (meant.empty() && exchange.header("Tidecp-Want-Cluster").empty() &&
        exchange.header(kUrlsHeader).empty()) {
      return;
    }
    const Machines known = parse_machines(exchange.header(kMachinesHeader));
    Identity own = services_.cluster.identity(false);
    const auto is_meant = [&] {
      const Kinship kin = kinship(meant, own.since_founding);
      return kin == Kinship::kSame || (kin != Kinship::kAncestor && kin != Kinship::kForeign &&
                                       (known.empty() || has_stayed_on(own, known)));
    };
    // A copy has its original's id until its resume, and its addresses a moment longer.
    if (is_meant() &&
        (meant.back() != own.lineage.back() || !std::ranges::includes(own.machines, known))) {
      own = services_.cluster.identity(true);
    }
    exchange.set_header(kLineageHeader, lineage_text(own.lineage));
    exchange.set_header(kMachinesHeader, machines_text(own.machines));
    exchange.set_header(kGenerationHeader, std::to_string(own.generation));
    if (!meant.empty() && !is_meant()) {
      throw Rejection(421, "this node belongs to another cluster than the one that was meant");
    }
    if (!std::ranges::includes(own.machines, known) &&
        own.generation < flows::parse_number<uint64_t>(exchange.header(kGenerationHeader))) {
      throw Error(Code::kUnavailable,
                  "this node has not heard of the cluster's newest members: it lags, or was "
                  "started from a snapshot");
    }
    for (const std::string& url : parse_machines(exchange.header(kUrlsHeader))) {
      if (!own.originals_urls.contains(url)) continue;
      if (own.is_in_place) exchange.set_header(kInPlaceHeader, "1");
      throw Rejection(421, fmt::format("this cluster is a copy or a restore of the one at {}: give "
                                       "the URLs of only one of the two",
                                       url));
    }
  }

  // Only a version can be gone for good. `latest` will name the next one.
  static void answer(const Route& route, Call& call) {
    try {
      route.answer(call);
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
  std::optional<boost::asio::ssl::context> tls_;
  Listener listener_;  // Last, so that its threads end before what they use.
};

Server::Server(const Services& services, const Options& options)
    : impl_(std::make_unique<Impl>(services, options)) {}

Server::~Server() = default;

void Server::start() { impl_->start(); }

void Server::finish(Duration patience) { impl_->finish(patience); }

uint16_t Server::port() const { return impl_->port(); }

}  // namespace tidecp::serve
