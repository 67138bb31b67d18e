/** Firms, accounts, keys and listings, as this gateway knows them. */
package halyard.gateway.directory;
