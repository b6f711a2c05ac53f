#include "tools/client/cluster.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <boost/json.hpp>
#include <future>
#include <random>
#include <thread>

#include "base/error.h"

namespace tidecp::client {
namespace {

namespace json = boost::json;
using Clock = std::chrono::steady_clock;

constexpr Duration kShunAfterAnswer = 2s;
constexpr Duration kShunAfterSilence = 20s;

// A request waits this long before its node is probed, and then between probes. In all it waits
// about as long as the cluster itself does, for a hung process and for a deaf machine.
constexpr Duration kBetweenProbes = 500ms;
constexpr Duration kProbeLimit = 1500ms;
constexpr Duration kProbeConnectLimit = 700ms;

constexpr Duration kSurvivorLimit = 5s;  // For a node to show that its cluster is not lost.

// A balancer may lead to both a trial and its original, so it is asked again and again.
constexpr Duration kProxyCensus = 3s;
constexpr Duration kBetweenCensuses = 20ms;

// Neighbours in the list tend to fail together, as a zone does. So the turn skips this share of the
// list after a failure. The golden section spreads successive tries most evenly.
constexpr double kSkipAfterFailure = 0.382;

Settings settings_of(const json::value& document) {
  try {
    // Release 0.5.0 has only signed factors, and does not name them.
    const json::value* kind = document.as_object().if_contains("factors");
    return {document.at("rank").to_number<int>(),
            tensor::values_named(json::value_to<std::string>(document.at("values"))),
            flows::Schema::described(json::value_to<std::vector<std::string>>(document.at("modes")),
                                     document.at("bin_seconds").to_number<uint64_t>()),
            kind != nullptr ? factors::kind_named(kind->as_string()) : factors::Kind::kSigned};
  } catch (const std::exception&) {
    throw Error(Code::kCorrupt, "/v1/cluster does not give the settings of a tidecp cluster");
  }
}

// Releases up to 0.6.0 have no `lineage`, and 0.4.0 has no `ids` either.
Lineage lineage_in(const json::value& document) {
  for (const char* name : {"lineage", "ids"}) {
    if (const json::value* ids = document.as_object().if_contains(name)) {
      return parse_lineage(absl::StrJoin(json::value_to<std::vector<std::string>>(*ids), ","));
    }
  }
  return {};
}

Machines machines_in(const json::value& document) {
  Machines machines;
  for (const json::value& node : document.at("nodes").as_array()) {
    if (const json::value* address = node.as_object().if_contains("address")) {
      machines.insert(machine_at(address->as_string()));
    }
  }
  return parse_machines(machines_text(machines));
}

bool lists(const json::value& document, const std::string& url) {
  return std::ranges::any_of(document.at("nodes").as_array(), [&](const json::value& node) {
    return node.at("url") == url.c_str();
  });
}

// Asks all at once. A silent one has the status 0.
std::vector<Response> describe_all(const std::vector<std::string>& urls,
                                   const Credentials& credentials, Duration limit) {
  const auto describe = [&](const std::string& url) {
    try {
      return Connection(url, credentials, limit).get("/v1/cluster");
    } catch (const Error&) {
      return Response();
    }
  };
  std::vector<std::future<Response>> probes(urls.size());
  std::ranges::transform(urls, probes.begin(), [&](const std::string& url) {
    return std::async(std::launch::async, describe, url);
  });
  std::vector<Response> responses(urls.size());
  std::ranges::transform(probes, responses.begin(), [](auto& probe) { return probe.get(); });
  return responses;
}

bool names_leader(const Response& description) try {
  return !description.json().at("leader").is_null();
} catch (const std::exception&) {
  return false;
}

}  // namespace

Cluster::Cluster(std::vector<std::string> urls, Credentials credentials)
    : credentials_(std::move(credentials)) {
  if (urls.empty()) throw Error(Code::kInvalid, "no node's URL was given");
  for (const std::string& url : urls) add(url);
  given_ = nodes_.size();
  const std::vector<std::string> normal = this->urls();
  if (given_ > 1 && credentials_.urls.empty())
    credentials_.urls = machines_text({normal.begin(), normal.end()});
}

void Cluster::add(std::string_view url) {
  const std::string normal = normal_url(url);
  if (std::ranges::count(nodes_, normal, &Node::url) == 0) nodes_.push_back({normal, Time()});
}

Response Cluster::ask(absl::FunctionRef<Response(Connection&)> request, Duration timeout,
                      Duration patience) {
  const Time deadline = Clock::now() + patience;
  const size_t least_attempts = std::min<size_t>(urls().size(), 8);
  for (size_t attempt = 1;; ++attempt) {
    Connection node(pick(), credentials(), timeout);
    Response response;
    try {
      response = request(node);
      note_answer(response);
      response.require_success();
      return response;
    } catch (const Error& error) {
      if (error.code() != Code::kUnavailable) throw;
      report_failure(node.url(), response);
      if (attempt >= least_attempts && Clock::now() >= deadline) throw;
    }
    if (attempt >= least_attempts) std::this_thread::sleep_for(100ms);
  }
}

Response Cluster::get(std::string_view target, Duration patience) {
  const Duration timeout =
      std::max<Duration>(urls().size() > 1 ? std::min<Duration>(patience / 2, 10s) : patience, 1s);
  return ask([&](Connection& node) { return node.get(target); }, timeout, patience);
}

json::value Cluster::get_json(std::string_view target, Duration patience) {
  return get(target, patience).json();
}

Response Cluster::change(std::string_view method, std::string_view target, const json::object& body,
                         Duration timeout, Duration patience) {
  std::string url;
  const auto confirmed_read = [&](Connection& node) {
    url = node.url();
    return node.get("/v1/known-good");
  };
  ask(confirmed_read, urls().size() > 1 ? std::min<Duration>(timeout, 10s) : timeout, patience);
  for (const Time deadline = Clock::now() + patience;; std::this_thread::sleep_for(100ms)) {
    Response response;
    try {
      response = Connection(url, credentials(), timeout)
                     .request(method, target, body.empty() ? "" : "application/json",
                              body.empty() ? "" : json::serialize(body));
      response.require_success();
      return response;
    } catch (const Error& error) {
      if (error.code() != Code::kUnavailable) throw;
      if (response.status != 0 && Clock::now() < deadline) continue;
      throw Error(Code::kUnavailable, "{}. That node may have made the change, or make it later",
                  error.what());
    }
  }
}

// A copy refuses a client that names its original, but may not know that by those URLs.
std::optional<json::value> Cluster::original_of(const json::value& document) const {
  const Lineage lineage = lineage_in(document);
  if (!credentials().cluster.empty() || given_ < 2 || lineage.size() < 2) return std::nullopt;
  std::vector<std::string> others = urls();
  std::erase_if(others, [&](const std::string& url) { return lists(document, url); });
  for (const Response& response : describe_all(others, credentials(), kProbeLimit)) {
    if (response.status != 200) continue;
    const Kinship kin = kinship(lineage, response.lineage());
    if (kin != Kinship::kAncestor && kin != Kinship::kForked) continue;
    json::value other = response.json();
    const bool has_stayed =
        document.as_object().contains("branch") && !other.as_object().contains("branch");
    if ((kin == Kinship::kAncestor || has_stayed) &&
        !has_most_of(machines_in(document), machines_in(other))) {
      return other;
    }
  }
  return std::nullopt;
}

Settings Cluster::discover(bool adopt_nodes, Duration patience) {
  const json::value first = get_json("/v1/cluster", patience);
  const json::value document = original_of(first).value_or(first);
  const Settings settings = settings_of(document);
  const std::lock_guard lock(mutex_);
  credentials_.cluster = discovered_ = lineage_in(document);
  credentials_.machines = machines_in(document);  // Release 0.6.0 has no header for them.
  ever_.insert(credentials_.machines.begin(), credentials_.machines.end());
  if (!credentials_.cluster.empty()) current_id_ = credentials_.cluster.back();
  if (!adopt_nodes) return settings;

  std::vector<std::string> listed;
  for (const json::value& node : document.at("nodes").as_array()) {
    if (const auto* url = node.at("url").if_string(); url && !url->empty())
      listed.emplace_back(*url);
  }
  if (std::ranges::find_first_of(nodes_, listed, {}, &Node::url) == nodes_.end()) return settings;
  for (const std::string& url : listed) add(url);
  next_ = std::random_device()();  // So that many clients do not all start at one node.
  return settings;
}

Lineage Cluster::lineage() const {
  const std::lock_guard lock(mutex_);
  return discovered_;
}

void Cluster::note_answer(const Response& response) {
  const Lineage lineage = response.lineage();
  if (response.status / 100 != 2 || lineage.empty()) return;
  current_id_ = lineage.back();
  const std::lock_guard lock(mutex_);
  const Kinship kin = kinship(credentials_.cluster, lineage);
  if (kin != Kinship::kForeign && kin != Kinship::kAncestor) keep_to(response);
}

void Cluster::keep_to(const Response& response) {
  credentials_.cluster = response.lineage();
  credentials_.machines = response.machines();
  credentials_.generation = response.header(kGenerationHeader);
  ever_.insert(credentials_.machines.begin(), credentials_.machines.end());
}

std::vector<std::string> Cluster::urls() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> urls(nodes_.size());
  std::ranges::transform(nodes_, urls.begin(), &Node::url);
  return urls;
}

Credentials Cluster::credentials() const {
  const std::lock_guard lock(mutex_);
  return credentials_;
}

std::string Cluster::pick(std::string_view other_than) {
  const std::lock_guard lock(mutex_);
  const Time now = Clock::now();
  const Node* best = nullptr;
  for (size_t tried = 0; tried < nodes_.size(); ++tried) {
    const Node& node = nodes_[next_++ % nodes_.size()];
    if (node.url == other_than) continue;
    if (node.shunned_until <= now) return node.url;
    if (best == nullptr || node.shunned_until < best->shunned_until) best = &node;
  }
  return best != nullptr ? best->url : nodes_.front().url;
}

bool Cluster::should_leave(const std::string& url, Duration waited) {
  std::unique_lock lock(mutex_);
  const Time now = Clock::now();
  const auto is_better = [&](const Node& it) { return it.url != url && it.shunned_until <= now; };
  auto node = std::ranges::find(nodes_, url, &Node::url);
  if (node == nodes_.end() || std::ranges::none_of(nodes_, is_better)) return false;
  if (now < node->silent_until) return true;
  if (waited < kBetweenProbes || now < node->next_probe) return false;
  node->next_probe = now + kProbeLimit + kBetweenProbes;
  lock.unlock();
  const bool is_silent = Connection(url, credentials()).has_hung(kProbeLimit, kProbeConnectLimit);
  lock.lock();
  if (node = std::ranges::find(nodes_, url, &Node::url); node != nodes_.end()) {
    node->next_probe = Clock::now() + kBetweenProbes;
    if (is_silent) node->silent_until = Clock::now() + kShunAfterSilence;
  }
  return is_silent;
}

// It is repeated for that long, unless it finds a survivor.
Cluster::Census Cluster::take_census(const Lineage& restored, Duration length) const {
  for (const Time end = Clock::now() + length;; std::this_thread::sleep_for(kBetweenCensuses)) {
    const std::vector<Response> responses = describe_all(urls(), credentials(), kSurvivorLimit);
    Census census;
    for (size_t node = 0; node < responses.size(); ++node) {
      const Response& response = responses[node];
      if (response.lineage() == restored) {
        census.given_to_restored += node < given_;
      } else if (response.status == 200) {
        census.has_survivor = true;
        census.has_leader |= names_leader(response);
      }
    }
    if (census.has_survivor || Clock::now() >= end) return census;
  }
}

// Whether the cluster there has no node of that URL.
bool Cluster::is_behind_proxy(const std::string& url) const try {
  const Credentials own = credentials();
  const json::value document =
      Connection(url, {own.token, own.ca_file}, kSurvivorLimit).get("/v1/cluster").json();
  return !lists(document, url);
} catch (const std::exception&) {
  return false;
}

// Ids cannot tell a trial from a restore after a disaster, so its place must: it has most of the
// original's machines, or somebody has turned a proxy to it. See journal/lineage.md.
bool Cluster::follow_restore(const std::string& url, const Response& refusal) {
  const Lineage met = refusal.lineage();
  const Machines machines = refusal.machines();
  std::unique_lock lock(mutex_);
  const Kinship kin = kinship(credentials_.cluster, met);
  const bool is_first = credentials_.cluster.empty() && !met.empty();
  if (!is_first && kin != Kinship::kDescendant && kin != Kinship::kForked)
    return kin == Kinship::kSame;
  if (std::ranges::count(std::span(nodes_).first(given_), url, &Node::url) == 0 ||
      std::ranges::find_first_of(met, trials_) != met.end()) {
    return false;
  }
  const bool is_in_place = is_first || has_most_of(machines, credentials_.machines);
  const bool is_all_new = std::ranges::find_first_of(machines, ever_) == machines.end();
  lock.unlock();
  const bool is_proxied = !is_first && (is_in_place || is_all_new) && is_behind_proxy(url);
  const Census census = take_census(met, is_proxied ? kProxyCensus : 0s);
  const bool has_urls =
      2 * census.given_to_restored > given_ || !refusal.header(kInPlaceHeader).empty();
  const bool is_heir = !census.has_survivor && has_urls && (is_in_place || is_proxied);
  lock.lock();
  if (credentials_.cluster == met) return true;  // Another thread has followed it.
  if (census.has_leader) trials_.push_back(met.back());
  if (!is_heir) return false;
  keep_to(refusal);
  spdlog::warn("going on with the cluster that was restored at {}, since its original is silent",
               url);
  return true;
}

void Cluster::report_failure(const std::string& url, const Response& response) {
  if (response.status == 421 && follow_restore(url, response)) return;
  const std::lock_guard lock(mutex_);
  const auto node = std::ranges::find(nodes_, url, &Node::url);
  if (node == nodes_.end()) return;
  const bool answered = response.status != 0;
  node->shunned_until = Clock::now() + (answered ? kShunAfterAnswer : kShunAfterSilence);
  next_ += static_cast<size_t>(kSkipAfterFailure * (nodes_.size() - 1));
  if (response.status == 421 && !std::exchange(node->was_foreign, true)) {
    spdlog::warn(
        "{} serves another cluster now, and gets nothing unless that is restored in this one's "
        "place: to use it as it is, start this command again with only its URLs",
        url);
  }
}

}  // namespace tidecp::client
