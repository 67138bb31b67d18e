/** One logged-on client: its requests, its limits and its end. */
package halyard.gateway.session;
