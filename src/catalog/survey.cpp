#include "catalog/survey.hpp"

#include <algorithm>
#include <utility>

namespace cairn::catalog {
namespace {

constexpr Millis call_timeout = 700ms;
constexpr Millis usual_answer = 10ms;
/// A node that is no longer asked leaves the view after this long.
constexpr Millis forget_after = 5s;

}  // namespace

Survey::Survey(const AddressBook& book, NodeId self, net::Network& network, net::Router& router)
    : book_(book), self_(self), network_(network) {
  router.on_call<AskKeeper>([self, shared = shared_](AskKeeper ask, const net::Call<AskKeeper>& call) {
    if (ask.asked.value_or(self) != self)
      return call.reply(failure(Errc::unavailable, "this is node {}", self));
    std::unique_lock lock(shared->mutex);
    Report own = shared->own;
    if (ask.incarnation > own.knows.roster.incarnation) shared->with_news.insert(ask.asker);
    lock.unlock();
    call.reply(std::move(own));
  });
}

void Survey::publish(const Report& report) {
  const std::lock_guard lock(shared_->mutex);
  shared_->own = report;
}

void Survey::send(NodeId node) {
  std::unique_lock lock(shared_->mutex);
  Contact& contact = shared_->contacts[node];
  if (contact.awaited) return;
  contact.awaited = true;
  contact.asked = Clock::now();
  if (!contact.channel) contact.channel = network_.connect((*members_)[node].address);
  const AskKeeper ask{self_, shared_->own.knows.roster.incarnation, node};
  lock.unlock();
  net::call(*contact.channel, ask, call_timeout,
            [weak = std::weak_ptr(shared_), node](Result<Report> report) {
              const auto shared = weak.lock();
              if (!shared) return;
              const std::lock_guard held(shared->mutex);
              Contact& asked = shared->contacts.at(node);
              asked.awaited = false;
              if (report.ok()) {
                asked.report = std::move(report.value());
                asked.silent_since.reset();
              } else if (!asked.silent_since) {
                asked.report.reset();
                asked.silent_since = Clock::now();
              }
              shared->answered.notify_all();
            });
}

View Survey::ask(std::set<NodeId> nodes) {
  if (const auto members = book_.read(); std::exchange(members_, members) != members)
    blank_ = View::of(self_, *members);
  std::unique_lock lock(shared_->mutex);
  nodes.merge(std::exchange(shared_->with_news, {}));
  lock.unlock();
  for (const NodeId node : nodes) {
    if (node != self_ && node < members_->size()) send(node);
  }
  lock.lock();
  auto& contacts = shared_->contacts;
  shared_->answered.wait_for(lock, usual_answer, [&] {
    return std::ranges::none_of(contacts, [](const auto& entry) { return entry.second.awaited; });
  });
  std::erase_if(contacts, [](const auto& entry) {
    return !entry.second.awaited && Clock::now() > entry.second.asked + forget_after;
  });

  View view = blank_;
  view.reports[self_] = shared_->own;
  for (const auto& [node, contact] : contacts) {
    if (contact.report) view.reports[node] = *contact.report;
    if (contact.silent_since)
      view.silent[node] = std::chrono::ceil<Millis>(Clock::now() - *contact.silent_since);
  }
  return view;
}

}  // namespace cairn::catalog
